// RENAME and RENAME2.
#include <cstdio>

#include "frontend/fuse/dispatch.h"
#include "frontend/fuse/removal_operations.h"

namespace diskbound {
namespace {

Result<RenameMode> GetRenameMode(unsigned flags) {
  switch (flags) {
    case 0:
      return RenameMode::kReplace;
    case RENAME_NOREPLACE:
      return RenameMode::kNoReplace;
    case RENAME_EXCHANGE:
      return RenameMode::kExchange;
    default:
      return MakeError(EINVAL);
  }
}

// `node_id` is what the caller's lookup of `entry` has returned, or 0 if that is unknown.
Task<Status> WriteBackEntryPages(Request& request, uint64_t node_id, const EntryName& entry) {
  MountState& mount = request.GetMount();
  if (node_id != 0) {
    co_return co_await mount.kernel_cache.WriteBackPagesWithTimeout(request.GetInode(node_id));
  }
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await mount.filesystem.Lookup(request.GetCaller(), entry));
  co_return co_await mount.kernel_cache.WriteBackPagesWithTimeout(attributes.id);
}

// Sets `node_id` to that of the directory `entry` in `parent`, if it is 0. overlayfs renames what
// it has created or looked up much earlier.
Task<Status> FindUnwalkedDirectory(Request& request, fuse_ino_t parent, const EntryName& entry,
                                   uint64_t& node_id) {
  if (node_id != 0) {
    co_return Status();
  }
  const Result<Attributes> attributes =
      co_await request.GetFilesystem().Lookup(request.GetCaller(), entry);
  if (attributes && S_ISDIR(attributes->mode)) {
    node_id = request.GetMount().node_ids.FindNodeId(NodeIdTable::MakeKey(*attributes, parent));
  }
  // The rename has its own errors.
  co_return HasErrorKind(attributes, ErrorKind::kDeferred) ? tl::unexpected(attributes.error())
                                                           : Status();
}

Task<Status> Rename(Request& request, fuse_ino_t source_parent, std::string source_name,
                    fuse_ino_t target_parent, std::string target_name, unsigned flags) {
  CO_ASSIGN_OR_RETURN(const RenameMode mode, GetRenameMode(flags & ~RENAME_WHITEOUT));
  const bool leaves_whiteout = (flags & RENAME_WHITEOUT) != 0;
  CO_ASSIGN_OR_RETURN(const EntryName source,
                      request.GetEntryName(source_parent, std::move(source_name)));
  CO_ASSIGN_OR_RETURN(EntryName target,
                      request.GetEntryName(target_parent, std::move(target_name)));
  MountState& mount = request.GetMount();
  const std::shared_ptr<void> rename_token = mount.directory_paths.GetRenameToken();
  const pid_t thread_id = request.GetThreadId();
  mount.repeated_calls.DiscardEarlierCall(thread_id, target.name);
  const uint64_t source_node_id = FindWalkedNodeId(request, source_parent, source.name);
  const uint64_t target_node_id = FindWalkedNodeId(request, target_parent, target.name);
  for (const uint64_t node_id : {source_node_id, target_node_id}) {
    if (node_id != 0) {
      mount.kernel_cache.RecordInodeLock(request.GetKernelInode(node_id));
    }
  }
  uint64_t moved_source_id = source_node_id;
  uint64_t moved_target_id = target_node_id;
  const auto rename = [&]() -> Task<Status> {
    CO_RETURN_IF_ERROR(
        co_await FindUnwalkedDirectory(request, source_parent, source, moved_source_id));
    if (mode == RenameMode::kExchange) {
      CO_RETURN_IF_ERROR(
          co_await FindUnwalkedDirectory(request, target_parent, target, moved_target_id));
    }
    if (mount.kernel_cache.MayHaveDirtyPages()) {
      CO_RETURN_IF_ERROR(co_await WriteBackEntryPages(request, source_node_id, source));
      if (mode == RenameMode::kExchange) {
        CO_RETURN_IF_ERROR(co_await WriteBackEntryPages(request, target_node_id, target));
      }
    }
    Status renamed = co_await mount.filesystem.Rename(request.GetCaller(), source, target, mode,
                                                      leaves_whiteout);
    if (IsDamage(renamed) && mode == RenameMode::kReplace && !leaves_whiteout) {
      renamed = co_await IsolateIfDamaged(request, renamed, target, &source);
    }
    co_return renamed;
  };
  const Status status = co_await (mode == RenameMode::kReplace
                                      ? RemoveLookedUpEntry(request, target_node_id, target, rename)
                                      : request.RunRepeatableChange(target, rename));
  mount.refused_renames.ClearRefusal(thread_id);
  if (HasErrorCode(status, EBUSY) && target.expected_inode) {
    // Programs that compete for the name of a non-empty directory expect ENOTEMPTY, which orders
    // this call before the move by the peer.
    const auto listing =
        co_await mount.filesystem.ListDirectory(mount.root, *target.expected_inode);
    if (listing && !(*listing)->entries.empty()) {
      co_return MakeError(ENOTEMPTY);
    }
  }
  if (HasErrorKind(status, ErrorKind::kDataLoss) || HasErrorCode(status, ETIMEDOUT)) {
    if (source_node_id != 0) {
      mount.refused_renames.RecordRefusal(thread_id, request.GetInode(source_node_id));
    }
    co_return MakeError(status.error().code, "cannot rename {:?}: {}", source.name,
                        status.error().ToString());
  }
  CO_RETURN_IF_ERROR(status);
  if (request.ReplyWithStatus(0)) {
    mount.node_ids.SetParent(moved_source_id, target_parent);
    mount.node_ids.SetName(moved_source_id, target.name);
    if (mode == RenameMode::kExchange) {
      mount.node_ids.SetParent(moved_target_id, source_parent);
      mount.node_ids.SetName(moved_target_id, source.name);
      mount.directory_paths.WatchNewAncestors(moved_target_id);
    }
    mount.directory_paths.WatchNewAncestors(moved_source_id);
  }
  co_return Status();
}

}  // namespace

void AddRenameOperations(fuse_lowlevel_ops& operations) { operations.rename = Dispatch<Rename>; }

}  // namespace diskbound
