// GETATTR. With the option "default_permissions", the kernel also sends it before each permission
// check, so for every directory of a path.
#include <sys/stat.h>
#include <sys/syscall.h>

#include "frontend/fuse/dispatch.h"
#include "frontend/fuse/replies.h"
#include "frontend/fuse/workarounds/blocked_files.h"

namespace diskbound {
namespace {

bool IsDirectoryNodeId(const MountState& mount, fuse_ino_t node_id) {
  return node_id == FUSE_ROOT_ID || mount.node_ids.FindDirectory(node_id);
}

// For a query that has failed with `error`, an ESTALE. The kernel uses a FIFO or a working
// directory without a handle that prevents its reclamation, so these keep their last attributes.
Task<Result<Attributes>> GetReclaimedAttributes(Request& request, fuse_ino_t node_id, Error error) {
  const Result<Attributes> failure =
      tl::unexpected(co_await ClassifyMissingDirectory(request, node_id, std::move(error)));
  const Attributes* const previous = request.GetMount().node_ids.FindAttributes(node_id);
  if (previous == nullptr || !HasErrorCode(failure, ESTALE)) {
    co_return failure;
  }
  Attributes attributes = *previous;
  attributes.link_count = 0;
  co_return attributes;
}

// Whether `call` uses attributes only for permission checks.
bool ChecksOnlyPermissions(const SystemCall& call) {
#ifdef SYS_stat
  if (call.IsAnyOf({SYS_stat, SYS_lstat})) {
    return false;
  }
#endif
  return call.GetPathArguments() && !call.IsAnyOf({SYS_fstat, SYS_newfstatat, SYS_statx});
}

// Waits for no writer of a file, and does not observe a directory's times, which would make both
// this request and the directory's next change write them.
Task<Result<Attributes>> QueryPermissions(MountState& mount, KernelInode inode) {
  CO_ASSIGN_OR_RETURN(Attributes attributes, co_await mount.filesystem.GetPermissions(inode.id));
  attributes.size = co_await mount.kernel_cache.PrepareLookupSize(inode, attributes.size);
  co_return attributes;
}

// This is the only request of chdir(2) for its directory, and the last before a use of "..".
Task<Status> UpdateDirectoryPath(Request& request, const SystemCall& call, fuse_ino_t node_id,
                                 InodeId parent) {
  MountState& mount = request.GetMount();
  const pid_t thread_id = request.GetThreadId();
  if (call.IsAnyOf({SYS_chdir, SYS_fchdir})) {
    CO_RETURN_IF_ERROR(co_await mount.directory_paths.PrepareDirectoryChange(thread_id, node_id));
  } else if (!call.GetPathArguments()) {
    mount.directory_paths.RecordUnknownCall(node_id);
  }
  if (parent != request.GetInode(mount.node_ids.GetParent(node_id))) {
    CO_RETURN_IF_ERROR(co_await mount.directory_paths.CorrectParent(thread_id, call, node_id));
  }
  co_return Status();
}

Task<Result<Attributes>> QueryAttributes(Request& request, fuse_ino_t node_id, bool is_seek) {
  MountState& mount = request.GetMount();
  const pid_t thread_id = request.GetThreadId();
  const KernelInode inode = request.GetKernelInode(node_id);
  if (mount.kernel.IsWritebackThread(thread_id)) {
    co_return co_await QueryPermissions(mount, inode);
  }
  SystemCall call;
  // The checks of execve(2) that follow its OPEN hold a lock for which an inspection would wait.
  if (mount.has_default_permissions && !is_seek &&
      (IsDirectoryNodeId(mount, node_id) || mount.lookups.FollowsLookup(thread_id))) {
    call = co_await ReadSystemCall(mount.workers, thread_id);
  }
  if (IsDirectoryNodeId(mount, node_id)) {
    CO_RETURN_IF_ERROR(co_await WaitForBlockedFiles(request, call, inode.id));
  }
  Result<Attributes> attributes =
      co_await (ChecksOnlyPermissions(call) || mount.kernel.IsRefreshThread(thread_id)
                    ? QueryPermissions(mount, inode)
                    : mount.kernel_cache.GetAttributes(inode, thread_id, is_seek));
  if (HasErrorCode(attributes, ESTALE)) {
    attributes = co_await GetReclaimedAttributes(request, node_id, attributes.error());
  }
  if (HasErrorCode(attributes, ESTALE) && !is_seek) {
    mount.repeated_calls.RecordRepetition(thread_id);
  }
  if (attributes && attributes->link_count > 0 && mount.node_ids.FindDirectory(node_id)) {
    CO_RETURN_IF_ERROR(co_await UpdateDirectoryPath(request, call, node_id, attributes->parent));
  }
  co_return attributes;
}

Task<Status> GetAttributes(Request& request, fuse_ino_t node_id, fuse_file_info file) {
  MountState& mount = request.GetMount();
  const std::pair create_key = {request.GetThreadId(), request.GetInode(node_id)};
  std::optional<Attributes> created;
  if (const Attributes* const found = mount.unchecked_creates.Find(create_key)) {
    created = *found;
    mount.unchecked_creates.Erase(create_key);
  }
  co_await mount.repeated_calls.FinishDeferredWait(request.GetThreadId());
  co_await mount.link_counts.WaitForDecrement(request.GetInode(node_id));
  Result<Attributes> attributes =
      co_await QueryAttributes(request, node_id, /*is_seek=*/file.fh != 0);
  if (!attributes && created) {
    // An error would fail an open(2) that has created its file.
    attributes = *created;
    attributes->size = co_await mount.kernel_cache.PrepareLookupSize(
        request.GetKernelInode(node_id), created->size);
  }
  CO_RETURN_IF_ERROR(attributes);
  attributes->link_count = mount.link_counts.GetReplyLinkCount(*attributes);
  ReplyWithAttributes(request, node_id, *attributes);
  co_return Status();
}

}  // namespace

void AddAttributeQueries(fuse_lowlevel_ops& operations) {
  operations.getattr = Dispatch<GetAttributes>;
}

}  // namespace diskbound
