#include "node/operations/truncate.h"

namespace diskbound {

Task<Status> TruncateFile(Node& node, Session& session, InodeId id, uint64_t size, bool releases,
                          InodeEdit edit) {
  const std::shared_ptr<File> file = node.files.GetFile(id);
  const Semaphore::Permit permit = co_await file->mutex.Acquire();
  CO_RETURN_IF_ERROR(co_await node.locks.Acquire(session, file));
  const auto edit_truncated = [&](Inode& inode) {
    inode.has_lost_writes &= size > 0;
    return edit(inode);
  };
  const CommitOptions options = {.releases_lock = releases, .edit = edit_truncated};
  CO_RETURN_IF_ERROR(co_await node.locks.CommitThen(*file, options, [&](WriteBuffer& buffer) {
    return buffer.PublishHole(size, kMaxFileSize, size, options);
  }));
  if (size == 0) {
    node.files.ClearLoss(id);
  }
  co_return Status();
}

}  // namespace diskbound
