// FUSE operations of a path walk, and FORGET.
#include <absl/strings/match.h>

#include "format/snapshot_ids.h"
#include "frontend/callers/system_call.h"
#include "frontend/dentries/nested_mounts.h"
#include "frontend/dentries/rename_lookups.h"
#include "frontend/fuse/dispatch.h"
#include "frontend/fuse/removal_probes.h"
#include "frontend/fuse/replies.h"
#include "frontend/fuse/snapshot_operations.h"

namespace diskbound {
namespace {

// After any error but EINTR or ENOMEM, the kernel drops the dentry and detaches the mounts below
// it. So a lookup times out only with the option "io_timeout".
Task<Result<Attributes>> LookUpWithRetries(Request& request, const EntryName& entry,
                                           PathWalkPointer walk) {
  MountState& mount = request.GetMount();
  while (!request.IsAbandoned()) {
    Result<Attributes> attributes =
        co_await mount.filesystem.Lookup(request.GetCaller(), entry, std::exchange(walk, nullptr));
    if (!HasErrorCode(attributes, ETIMEDOUT)) {
      co_return attributes;
    }
    // The cancelled lookup may still use the walk.
    mount.calls.EndCall(request.GetThreadId());
    if (mount.has_io_timeout && !request.IsAbandoned()) {
      mount.query_timeouts.RecordTimeout(request.GetThreadId());
      co_return tl::unexpected(
          co_await ProtectNestedMounts(mount.workers, entry.name, attributes.error()));
    }
  }
  co_return MakeError(EINTR);
}

// overlayfs keeps the size from its first lookup of a file, and copies no byte beyond it.
Task<Status> IncludeWritesForOverlay(Request& request, Attributes& attributes) {
  MountState& mount = request.GetMount();
  const KernelInode inode = {attributes.id, mount.node_ids.FindNodeId({attributes.id})};
  if (!mount.may_have_overlay || mount.kernel_cache.ReceivesPushes(inode) ||
      !(attributes.is_write_locked || mount.kernel_cache.IsOpen(inode))) {
    co_return Status();
  }
  const auto stack =
      co_await mount.workers.RunFunction(std::bind_front(ReadKernelStack, request.GetThreadId()));
  if (stack && absl::StrContains(*stack, " ovl_lookup")) {
    CO_ASSIGN_OR_RETURN(attributes, co_await mount.kernel_cache.RefreshAttributes(inode));
  }
  co_return Status();
}

// A lookup is the only request of a statx(2) that accepts cached attributes. A 32-bit open(2)
// compares the kernel's size with 2 GiB before it sends OPEN.
Task<uint64_t> PrepareReplySize(Request& request, KernelInode inode, uint64_t size) {
  MountState& mount = request.GetMount();
  const pid_t thread_id = request.GetThreadId();
  if (mount.kernel_cache.MayHaveRaisedSize(inode)) {
    const SystemCall call = co_await ReadSystemCall(mount.workers, thread_id);
    if (call.ReadsCachedAttributes() || (call.has_32_bit_pointers && call.GetOpenFlags())) {
      co_return co_await mount.kernel_cache.PrepareExactLookupSize(inode, thread_id, size);
    }
  }
  co_return co_await mount.kernel_cache.PrepareLookupSize(inode, thread_id, size);
}

Task<Status> Lookup(Request& request, fuse_ino_t parent, std::string name) {
  if (name.size() > kMaxNameSize) {
    co_return LookUpRemovalProbe(request, parent, name);
  }
  CO_ASSIGN_OR_RETURN(const EntryName entry, request.GetEntryName(parent, std::move(name)));
  MountState& mount = request.GetMount();
  const pid_t thread_id = request.GetThreadId();
  const LookupHistory::Lookup previous = mount.lookups.StartLookup(thread_id, parent, entry.name);
  co_await mount.repeated_calls.FinishDeferredWait(thread_id);
  const TrackedCallPointer tracked = mount.calls.ContinueWithLookup(thread_id, parent, entry.name);
  Result<Attributes> found =
      co_await LookUpWithRetries(request, entry, tracked ? tracked->walk : nullptr);
  if (found && IsSnapshotInode(found->id)) {
    ReplyWithSnapshotEntry(request, parent, entry.name, *found);
    co_return Status();
  }
  mount.directory_paths.RecordLookupResult(thread_id, parent, entry.name,
                                           found ? std::optional(found->id) : std::nullopt);
  if (tracked && HasErrorCode(found, ENOENT)) {
    tracked->prediction->RecordLookupReply(0, 0);
  } else if (HasErrorCode(found, ESTALE)) {
    mount.repeated_calls.RecordRepetition(thread_id);
  } else if (IsDamage(found)) {
    if (co_await ReplyWithPlaceholder(request, parent, entry)) {
      co_return Status();
    }
    found.error().message = fmt::format("entry {:?}: {}", entry.name, found.error().ToString());
  }
  CO_ASSIGN_OR_RETURN(Attributes attributes, std::move(found));
  CO_RETURN_IF_ERROR(co_await IncludeWritesForOverlay(request, attributes));
  const PathKey mount_key =
      co_await mount.directory_paths.PrepareMountLookup(thread_id, attributes);
  co_await mount.link_counts.WaitForDecrement(attributes.id);
  CO_ASSIGN_OR_RETURN(const uint64_t excluded_node_id,
                      co_await CheckRenameLookup(request, previous, parent, attributes));
  const NodeIdTable::Key key = NodeIdTable::MakeKey(attributes, parent);
  uint64_t node_id = co_await mount.directory_paths.PrepareLookupReply(thread_id, key);
  if (node_id == 0) {
    node_id = mount.node_ids.AddLookup(key, excluded_node_id);
  }
  co_await mount.permissions.PrepareReply(KernelPermissions::RequestType::kLookup, thread_id,
                                          node_id, attributes);
  if (S_ISREG(attributes.mode)) {
    mount.calls.ReleaseCreatePermit(thread_id);
    attributes.size = co_await PrepareReplySize(request, {attributes.id, node_id}, attributes.size);
  }
  attributes.link_count = mount.link_counts.GetReplyLinkCount(attributes);
  if (ReplyWithNodeId(request, node_id, attributes) != 0) {
    mount.node_ids.SetName(node_id, entry.name);
    mount.lookups.FinishLookup(thread_id, node_id);
    mount.directory_paths.RecordMountLookup(thread_id, node_id, mount_key);
    if (tracked) {
      tracked->prediction->RecordLookupReply(node_id, attributes.mode);
    }
  }
  co_return Status();
}

void Forget(fuse_req_t request, fuse_ino_t node_id, uint64_t lookup_count) {
  MountState& mount = *static_cast<MountState*>(fuse_req_userdata(request));
  const InodeId id = mount.node_ids.GetInode(node_id);
  // A file without a name has had only one lookup.
  mount.filesystem.ForgetInode(id);
  mount.node_ids.RemoveLookups(node_id, lookup_count);
  if (mount.node_ids.FindNodeId({id}) != node_id) {
    mount.kernel_cache.ForgetInode({id, node_id});
    mount.link_counts.ForgetInode({id, node_id});
  }
  fuse_reply_none(request);
}

Task<Status> ReadLink(Request& request, fuse_ino_t node_id) {
  CO_ASSIGN_OR_RETURN(const std::string target,
                      co_await request.GetFilesystem().ReadLink(request.GetInode(node_id)));
  request.GetMount().calls.RecordLink(request.GetCaller(), request.GetThreadId(), node_id, target);
  request.Reply(fuse_reply_readlink, target.c_str());
  co_return Status();
}

}  // namespace

void AddLookupOperations(fuse_lowlevel_ops& operations) {
  operations.lookup = Dispatch<Lookup>;
  operations.forget = Forget;
  operations.readlink = Dispatch<ReadLink>;
}

}  // namespace diskbound
