// Write.
#include "filesystem/filesystem.h"
#include "filesystem/node.h"
#include "filesystem/permissions.h"

namespace diskbound {

Task<Status> Filesystem::Write(const Credentials& caller, FileHandle handle,
                               std::optional<uint64_t> offset, std::span<const uint8_t> data,
                               std::shared_ptr<const void> owner) {
  return node_->Run([this, &caller, handle, offset, data,
                     owner = std::move(owner)](Session& session) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const Handle* opened, node_->files.GetHandle(handle));
    if (!opened->is_writable || data.size() > kMaxTransferSize) {
      co_return MakeError(opened->is_writable ? EINVAL : EBADF);
    }
    if (data.empty()) {
      co_return Status();
    }
    node_->create_lock_policy.RecordWrite();
    // Before the mutex: a refill of the window may need this file's commit.
    CO_ASSIGN_OR_RETURN(Reservation reservation,
                        co_await session.GetAllocator().Reserve(
                            WriteBuffer::GetReservationSize(data.size()), Urgency::kNormal));
    File& file = *opened->file;
    const Semaphore::Permit permit = co_await file.mutex.Acquire();
    CO_RETURN_IF_ERROR(node_->files.GetHandle(handle));
    CO_RETURN_IF_ERROR(co_await node_->locks.Acquire(session, opened->file));
    const std::shared_ptr<WriteBuffer> buffer = file.buffer;
    const uint64_t position = offset.value_or(buffer->GetSize());
    if (position > kMaxFileSize - data.size()) {
      co_return MakeError(EFBIG);
    }
    if (buffer->IsFull() || buffer->OverlapsSealedChunk(position, data.size())) {
      CO_RETURN_IF_ERROR(co_await node_->locks.Commit(file, false));
    }
    CO_RETURN_IF_ERROR(co_await buffer->Write(position, data, owner, reservation, !IsRoot(caller)));
    session.GetStatistics().written_bytes += data.size();
    co_return Status();
  });
}

}  // namespace diskbound
