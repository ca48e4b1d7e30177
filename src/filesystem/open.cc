// Open, Flush, Sync and Release.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "filesystem/filesystem.h"
#include "filesystem/node.h"
#include "filesystem/permissions.h"
#include "filesystem/truncate.h"

namespace diskbound {
namespace {

int GetAccessMask(int flags, bool is_execution) {
  const int read_mask = is_execution ? X_OK : R_OK;
  return ((flags & O_ACCMODE) != O_WRONLY ? read_mask : 0) |
         ((flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC) != 0 ? W_OK : 0);
}

}  // namespace

Task<Result<FileHandle>> Filesystem::Open(const Credentials& caller, InodeId id, int flags,
                                          bool is_execution) {
  Node& node = *node_;
  // The handle comes before the read: an unlink after the read then finds the file listed as open.
  const bool is_protected = node.files.IsProtected(id);
  const FileHandle handle = node.files.AddHandle(id, flags);
  absl::Cleanup remove_handle = [&] { node.files.RemoveHandle(handle); };
  const std::shared_ptr<File> file = node.files.GetFile(id);
  ++file->opening_count;
  const absl::Cleanup end_opening = [&] { --file->opening_count; };
  CO_ASSIGN_OR_RETURN(const Inode inode, co_await node.reader.ReadValue<Inode>(id.GetAddress()));
  CO_RETURN_IF_ERROR(CheckNotReclaimed(inode));
  if (inode.link_count == 0 && !is_protected) {
    co_return MakeError(ESTALE);
  }
  if (!S_ISREG(inode.mode)) {
    co_return MakeError(S_ISDIR(inode.mode) ? EISDIR : EINVAL);
  }
  CO_RETURN_IF_ERROR(CheckPermission(caller, inode, GetAccessMask(flags, is_execution)));
  if ((flags & O_TRUNC) != 0) {
    const auto edit = [&](Inode& current) {
      return ApplyChanges(caller, {.size = 0}, true, node.GetWallTime(), current);
    };
    const InodeEdit edit_reference = edit;
    CO_RETURN_IF_ERROR(co_await node.Run([&](Session& session) {
      return TruncateFile(node, session, id, 0, false, edit_reference);
    }));
  }
  std::move(remove_handle).Cancel();
  co_return handle;
}

Task<Status> Filesystem::Sync(FileHandle handle) {
  return node_->Run([this, handle](Session& session) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const Handle* opened, node_->files.GetHandle(handle));
    // A file that is synced once is usually closed next, and releasing the lock now saves a commit.
    // One that is synced again is usually written again.
    const bool releases = opened->file->sync_count++ == 0;
    CO_RETURN_IF_ERROR(co_await node_->locks.Synchronize(session, opened->file->id, releases));
    co_return node_->files.GetHandle(handle).map([](const Handle*) {});
  });
}

Task<Status> Filesystem::Flush(FileHandle handle) {
  CO_ASSIGN_OR_RETURN(const Handle* opened, node_->files.GetHandle(handle));
  File& file = *opened->file;
  if (!opened->is_writable || !file.buffer) {
    co_return Status();
  }
  co_return co_await node_->Run([&](Session& /*session*/) -> Task<Status> {
    const Semaphore::Permit permit = co_await file.mutex.Acquire();
    CO_RETURN_IF_ERROR(node_->files.GetHandle(handle));
    // Without writes, the lock is released in the background, together with others.
    const bool has_writes = file.buffer && file.buffer->HasWrites();
    co_return has_writes ? co_await node_->locks.Commit(file, true) : Status();
  });
}

void Filesystem::Release(FileHandle handle) {
  node_->advisory_locks.ReleaseHandle(handle);
  node_->files.RemoveHandle(handle);
}

}  // namespace diskbound
