// Advisory locks, and their effect on mapped files.
#include "node/api/filesystem.h"
#include "node/operations/call.h"

namespace diskbound {
namespace {

Task<Status> SetAdvisoryLock(Node& node, Session& session, const FileLock& request) {
  CO_ASSIGN_OR_RETURN(const HandlePointer opened, node.files.GetHandle(request.handle));
  co_return co_await node.advisory_locks.Set(session, opened, request);
}

// If the list cannot be changed now, the lock is removed in the background.
Task<Status> RemoveAdvisoryLock(Node& node, FileLock request) {
  request.range.mode = LockMode::kUnlocked;
  const Status status = co_await RunCall<SetAdvisoryLock>(node, CallType::kFileChange, request);
  if (status || HasErrorCode(status, ENOLCK)) {
    co_return status;
  }
  CO_ASSIGN_OR_RETURN(const HandlePointer opened, node.files.GetHandle(request.handle));
  node.advisory_locks.ReleaseRange(opened->file->id, request);
  co_return Status();
}

Task<Result<std::optional<FileLock>>> TestAdvisoryLock(Node& node, Session& session,
                                                       const FileLock& request) {
  CO_ASSIGN_OR_RETURN(const HandlePointer opened, node.files.GetHandle(request.handle));
  co_return co_await node.advisory_locks.FindConflict(session, opened->file->id, request);
}

Task<Status> ReleaseOwnerLocks(Node& node, InodeId id, uint64_t owner) {
  co_await node.advisory_locks.ReleaseOwner(id, owner);
  co_return Status();
}

}  // namespace

Task<Status> Filesystem::SetLock(const FileLock& request) {
  if (request.range.mode == LockMode::kUnlocked) {
    co_return co_await RemoveAdvisoryLock(*node_, request);
  }
  const Status status = co_await RunCall<SetAdvisoryLock>(*node_, CallType::kFileChange, request);
  if (request.range.kind == LockKind::kFlock && HasErrorKind(status, ErrorKind::kLockHeld)) {
    // As in Linux, a conversion gives up the old lock; otherwise two upgrades would deadlock.
    CO_RETURN_IF_ERROR(co_await RemoveAdvisoryLock(*node_, request));
  }
  co_return HasErrorCode(status, ENOSPC) ? MakeError(ENOLCK) : status;
}

Task<Result<std::optional<FileLock>>> Filesystem::FindConflictingLock(const FileLock& request) {
  return RunCall<TestAdvisoryLock>(*node_, CallType::kQuery, request);
}

void Filesystem::RecordMapping(FileHandle handle) {
  if (const Result<HandlePointer> opened = node_->files.GetHandle(handle)) {
    (*opened)->file->is_mapped = true;
  }
}

bool Filesystem::IsMapped(FileHandle handle) const {
  const Result<HandlePointer> opened = node_->files.GetHandle(handle);
  return opened && (*opened)->file->is_mapped;
}

bool Filesystem::TakeStalePages(FileHandle handle) {
  const Result<HandlePointer> opened = node_->files.GetHandle(handle);
  return opened && std::exchange((*opened)->file->has_stale_pages, false);
}

Task<> Filesystem::ReleaseLocks(InodeId id, uint64_t owner) {
  if (node_->advisory_locks.HasLocks(id)) {
    // After a timeout, the release continues in the background.
    std::ignore = co_await RunWithTimeout(*node_, CallType::kFileChange,
                                          ReleaseOwnerLocks(*node_, id, owner));
  }
}

}  // namespace diskbound
