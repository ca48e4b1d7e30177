// sync(2) and syncfs(2).
#include "node/api/filesystem.h"
#include "node/lock/size_push.h"
#include "node/operations/call.h"

namespace diskbound {
namespace {

Task<Status> CommitBufferedWrites(Node& node, Session& session, std::shared_ptr<File> file) {
  const Semaphore::Permit permit = co_await file->mutex.Acquire();
  if (!file->buffer || !file->buffer->HasWrites()) {
    co_return Status();
  }
  // After a crash, peers would mark a file whose lock was kept as having lost writes.
  const Status status = co_await node.locks.Commit(*file, LockAction::kRelease);
  ScheduleSizePush(session, file);
  co_return status;
}

Task<Status> CommitAllFiles(Node& node, Session& session) {
  std::vector<Task<Status>> commits;
  commits.reserve(node.locks.GetHeldLocks().size());
  for (const auto& [id, lock] : node.locks.GetHeldLocks()) {
    commits.push_back(CommitBufferedWrites(node, session, lock.file));
  }
  for (const Status& status : co_await WhenAll(std::move(commits))) {
    // ESTALE: the file has been deleted and freed.
    if (!HasErrorCode(status, ESTALE)) {
      CO_RETURN_IF_ERROR(status);
    }
  }
  co_return Status();
}

}  // namespace

uint64_t Filesystem::GetLossCount() const { return node_->lost_writes.GetLossCount(); }

Task<Status> Filesystem::CommitAllWrites() {
  const uint64_t loss_count = GetLossCount();
  // An idle mount must not delay sync(2) or umount(2) during an outage.
  if (std::ranges::any_of(node_->locks.GetHeldLocks(), [](const auto& entry) {
        return entry.second.file->buffer->HasWrites();
      })) {
    CO_RETURN_IF_ERROR(co_await RunCall<CommitAllFiles>(*node_, CallType::kFileChange));
  }
  co_return GetLossCount() == loss_count
      ? Status()
      : MakeError(ErrorKind::kDataLoss, "unsynced writes were lost");
}

Task<Status> Filesystem::SyncAllFiles() {
  CO_RETURN_IF_ERROR(co_await CommitAllWrites());
  co_return node_->files.HasFailedWritableHandle()
      ? MakeError(ErrorKind::kDataLoss, "an open file has lost unsynced writes")
      : Status();
}

}  // namespace diskbound
