// Advisory locks, and their effect on mapped files.
#include "filesystem/filesystem.h"
#include "filesystem/node.h"

namespace diskbound {

Task<Status> Filesystem::SetLock(const FileLock& request) {
  return node_->Run([this, &request](Session& session) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const Handle* opened, node_->files.GetHandle(request.handle));
    const Status status = co_await node_->advisory_locks.Set(session, opened->file, request);
    if (request.range.kind == LockKind::kFlock && HasErrorCode(status, EAGAIN)) {
      // As in Linux, a conversion gives up the old lock; otherwise two upgrades would deadlock.
      FileLock unlock = request;
      unlock.range.mode = LockMode::kUnlocked;
      CO_RETURN_IF_ERROR(co_await node_->advisory_locks.Set(session, opened->file, unlock));
    }
    co_return status;
  });
}

Task<Result<std::optional<FileLock>>> Filesystem::FindConflictingLock(const FileLock& request) {
  return node_->Run([this, &request](Session& session) -> Task<Result<std::optional<FileLock>>> {
    CO_ASSIGN_OR_RETURN(const Handle* opened, node_->files.GetHandle(request.handle));
    co_return co_await node_->advisory_locks.FindConflict(session, opened->file->id, request);
  });
}

void Filesystem::RecordMapping(FileHandle handle) {
  if (const Result<Handle*> opened = node_->files.GetHandle(handle)) {
    (*opened)->file->is_mapped = true;
  }
}

bool Filesystem::IsMapped(FileHandle handle) const {
  const Result<Handle*> opened = node_->files.GetHandle(handle);
  return opened && (*opened)->file->is_mapped;
}

bool Filesystem::TakeStalePages(FileHandle handle) {
  const Result<Handle*> opened = node_->files.GetHandle(handle);
  return opened && std::exchange((*opened)->file->has_stale_pages, false);
}

Task<> Filesystem::ReleaseLocks(InodeId id, uint64_t owner) {
  return node_->advisory_locks.ReleaseOwner(id, owner);
}

}  // namespace diskbound
