#include "frontend/fuse/removal_operations.h"

#include "frontend/fuse/dispatch.h"
#include "frontend/fuse/removal_probes.h"

namespace diskbound {
namespace {

// Runs `remove`, which removes or replaces `entry`. `node_id` is from FindWalkedNodeId.
Task<Status> RunRemoval(Request& request, uint64_t node_id, EntryName& entry,
                        absl::FunctionRef<Task<Status>()> remove) {
  if (node_id == 0) {
    co_return co_await request.RunRepeatableChange(entry, remove);
  }
  MountState& mount = request.GetMount();
  const KernelInode inode = request.GetKernelInode(node_id);
  entry.removed_link = mount.link_counts.BeginRemoval(inode, request.GetThreadId());
  const Status status = co_await request.RunRepeatableChange(entry, remove);
  // The kernel decrements the count of the inode that it has looked up, even if that has moved.
  if (status && entry.removed_link->inode != inode.id && !mount.node_ids.FindDirectory(node_id)) {
    if (const Result<Attributes> moved = co_await mount.filesystem.GetPermissions(inode.id)) {
      *entry.removed_link = {inode.id, moved->link_count + 1};
    }
  }
  co_await mount.link_counts.EndRemoval(inode, status.has_value());
  co_return status;
}

Task<Status> Unlink(Request& request, fuse_ino_t parent, std::string name) {
  if (name.size() > kMaxNameSize) {
    co_return RecordRemovalProbe(request, parent, name);
  }
  CO_ASSIGN_OR_RETURN(EntryName entry, request.GetEntryName(parent, std::move(name)));
  const auto unlink = [&] { return request.GetFilesystem().Unlink(request.GetCaller(), entry); };
  Status status =
      co_await RunRemoval(request, FindWalkedNodeId(request, parent, entry.name), entry, unlink);
  if (IsDamage(status)) {
    status = co_await IsolateIfDamaged(request, status, entry, nullptr);
  }
  co_return status;
}

// Runs `remove` for a system call that the kernel will not repeat. Fails with EBUSY if a peer has
// moved `entry.expected_inode`, and clears that field if a peer has removed the directory.
Task<Status> RemoveUnlessMoved(Filesystem& filesystem, EntryName& entry,
                               absl::FunctionRef<Task<Status>()> remove) {
  const InodeId directory = entry.expected_inode.value();
  const Status status = co_await remove();
  if (!HasErrorCode(status, ESTALE) || HasErrorKind(status, ErrorKind::kDeferred)) {
    co_return status;
  }
  const Result<Attributes> attributes = co_await filesystem.GetPermissions(directory);
  if (attributes ? attributes->link_count > 0 : !HasErrorCode(attributes, ESTALE)) {
    co_return MakeError(EBUSY);
  }
  entry.expected_inode.reset();
  co_return co_await remove();
}

Task<Status> RemoveDirectory(Request& request, fuse_ino_t parent, std::string name) {
  if (name.size() > kMaxNameSize) {
    co_return RecordRemovalProbe(request, parent, name);
  }
  CO_ASSIGN_OR_RETURN(EntryName entry, request.GetEntryName(parent, std::move(name)));
  MountState& mount = request.GetMount();
  mount.repeated_calls.DiscardEarlierCall(request.GetThreadId(), entry.name);
  const uint64_t node_id = FindWalkedNodeId(request, parent, entry.name);
  const Status status = co_await RemoveLookedUpEntry(request, node_id, entry, [&] {
    return mount.filesystem.RemoveDirectory(request.GetCaller(), entry);
  });
  if (HasErrorCode(status, EBUSY)) {
    // The name of a moved directory gives ENOENT unless it has been reused.
    CO_RETURN_IF_ERROR(co_await mount.filesystem.Lookup(request.GetCaller(), entry));
  }
  co_return status;
}

}  // namespace

uint64_t FindWalkedNodeId(Request& request, fuse_ino_t parent, const std::string& name) {
  return request.GetMount().lookups.FindNodeId(request.GetThreadId(), parent, name);
}

Task<Status> RemoveLookedUpEntry(Request& request, uint64_t node_id, EntryName& entry,
                                 absl::FunctionRef<Task<Status>()> remove) {
  MountState& mount = request.GetMount();
  entry.expected_inode = mount.node_ids.FindDirectory(node_id);
  if (!entry.expected_inode || mount.repeated_calls.MayRepeat(request.GetThreadId())) {
    co_return co_await RunRemoval(request, node_id, entry, remove);
  }
  // The node cannot know the directory's users: O_PATH sends no request, and an open can follow.
  co_return co_await RunRemoval(request, node_id, entry,
                                [&] { return RemoveUnlessMoved(mount.filesystem, entry, remove); });
}

void AddRemovalOperations(fuse_lowlevel_ops& operations) {
  operations.unlink = Dispatch<Unlink>;
  operations.rmdir = Dispatch<RemoveDirectory>;
}

}  // namespace diskbound
