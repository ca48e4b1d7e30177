#include "filesystem/truncate.h"

namespace diskbound {

Task<Status> TruncateFile(Node& node, Session& session, InodeId id, uint64_t size, bool releases,
                          InodeEdit edit) {
  const std::shared_ptr<File> file = node.files.GetFile(id);
  const Semaphore::Permit permit = co_await file->mutex.Acquire();
  CO_RETURN_IF_ERROR(co_await node.locks.Acquire(session, file));
  CO_RETURN_IF_ERROR(co_await node.locks.CommitThen(*file, releases, [&](WriteBuffer& buffer) {
    return buffer.PublishHole(size, kMaxFileSize, size, releases, edit);
  }));
  if (size == 0) {
    node.files.ForgetLoss(id);
  }
  co_return Status();
}

}  // namespace diskbound
