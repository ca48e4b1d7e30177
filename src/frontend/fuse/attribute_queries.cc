// GETATTR. The kernel also sends it before each permission check, so for every directory of a path.
#include <absl/strings/match.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "frontend/callers/capabilities.h"
#include "frontend/dentries/blocked_files.h"
#include "frontend/fuse/dispatch.h"
#include "frontend/fuse/replies.h"
#include "frontend/linux/process_descriptors.h"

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

// Waits for no writer of a file, and does not observe a directory's times, which would make both
// this request and the directory's next change write them.
Task<Result<Attributes>> QueryPermissions(MountState& mount, KernelInode inode, pid_t thread_id,
                                          PathWalkPointer walk) {
  CO_ASSIGN_OR_RETURN(Attributes attributes,
                      co_await mount.filesystem.GetPermissions(inode.id, std::move(walk)));
  if (S_ISREG(attributes.mode)) {
    attributes.size =
        co_await mount.kernel_cache.PrepareLookupSize(inode, thread_id, attributes.size);
  }
  co_return attributes;
}

// This is the only request of chdir(2) for its directory, and the last before a use of "..".
Task<Status> UpdateDirectoryPath(Request& request, const SystemCall& call, fuse_ino_t node_id,
                                 InodeId parent) {
  MountState& mount = request.GetMount();
  const pid_t thread_id = request.GetThreadId();
  mount.directory_paths.RecordPathWalk(thread_id, call);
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

// Never returns null. The result has an unknown call if no inspection is necessary.
Task<TrackedCallPointer> IdentifyCall(Request& request, fuse_ino_t node_id, bool is_seek) {
  MountState& mount = request.GetMount();
  const pid_t thread_id = request.GetThreadId();
  if (TrackedCallPointer tracked = mount.calls.ContinueWithAttributeQuery(thread_id, node_id)) {
    co_return tracked;
  }
  SystemCall call;
  if (!is_seek) {
    // Every path walk starts with the GETATTR of a directory.
    if (IsDirectoryNodeId(mount, node_id)) {
      co_return co_await mount.calls.BeginCall(request.GetCaller(), thread_id, node_id);
    }
    // The checks of execve(2) that follow its OPEN hold a lock for which an inspection would wait.
    if (mount.lookups.FollowsLookup(thread_id)) {
      call = co_await ReadSystemCall(mount.workers, thread_id);
    }
  }
  co_return std::make_shared<TrackedCall>(call);
}

// The kernel does not know the flags of chattr(1), and this is the last request of access(2).
Task<Status> CheckAccessCall(Request& request, SystemCall call, const Attributes& attributes) {
  if (!attributes.flags.is_immutable || (call.GetAccessMode() & W_OK) == 0) {
    co_return Status();
  }
  const auto read_stack = std::bind_front(ReadKernelStack, request.GetThreadId());
  const std::string stack =
      (co_await request.GetMount().workers.RunFunction(read_stack)).value_or("");
  // The call also checks the directories of its path, and the lower files of an overlay.
  const bool is_subject = stack.empty() ? !S_ISDIR(attributes.mode)
                                        : !absl::StrContains(stack, " filename_lookup") &&
                                              !absl::StrContains(stack, " user_path_at") &&
                                              !IsOverlayStack(stack);
  co_return is_subject ? MakeError(EPERM) : Status();
}

Task<Result<Attributes>> ReadForReply(Request& request, KernelInode inode, TrackedCall& tracked,
                                      bool is_permission_check, bool is_seek) {
  MountState& mount = request.GetMount();
  const pid_t thread_id = request.GetThreadId();
  const auto read = [&] {
    return is_permission_check
               ? QueryPermissions(mount, inode, thread_id, tracked.walk)
               : mount.kernel_cache.GetAttributes(inode, thread_id, is_seek, tracked.walk);
  };
  CO_ASSIGN_OR_RETURN(Attributes attributes, co_await read());
  if (!is_seek &&
      co_await mount.permissions.PrepareReply(KernelPermissions::RequestType::kAttributeQuery,
                                              thread_id, inode.node_id, attributes)) {
    // The walk may have older values than the kernel now has.
    mount.calls.EndCall(thread_id);
    tracked.walk = nullptr;
    CO_ASSIGN_OR_RETURN(attributes, co_await read());
  }
  CO_RETURN_IF_ERROR(co_await CheckAccessCall(request, tracked.call, attributes));
  co_return attributes;
}

Task<Result<Attributes>> QueryAttributes(Request& request, fuse_ino_t node_id, bool is_seek) {
  MountState& mount = request.GetMount();
  const pid_t thread_id = request.GetThreadId();
  const KernelInode inode = request.GetKernelInode(node_id);
  if (mount.kernel.IsWritebackThread(thread_id)) {
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await QueryPermissions(mount, inode, thread_id, nullptr));
    mount.acl_queries.RecordAttributes(thread_id, node_id, attributes, nullptr,
                                       /*is_helper=*/true);
    co_return attributes;
  }
  const TrackedCallPointer tracked = co_await IdentifyCall(request, node_id, is_seek);
  const SystemCall& call = tracked->call;
  const bool is_directory = IsDirectoryNodeId(mount, node_id);
  if (is_directory) {
    CO_RETURN_IF_ERROR(co_await WaitForBlockedFiles(request, call, inode.id));
  }
  bool is_permission_check = mount.kernel.IsRefreshThread(thread_id) ||
                             (!mount.may_have_overlay && call.ChecksOnlyPermissions());
  // stat(2) sends the same request for the directories of its path as for its result. A stacked
  // filesystem such as overlayfs also uses the result inside calls that return no attributes.
  if (!is_permission_check &&
      (call.ChecksOnlyPermissions() || (is_directory && tracked->counter))) {
    is_permission_check = co_await mount.calls.IsInPermissionCheck(thread_id, *tracked);
  }
  Result<Attributes> attributes =
      co_await ReadForReply(request, inode, *tracked, is_permission_check, is_seek);
  if (!attributes) {
    mount.calls.EndCall(thread_id);
  }
  if (HasErrorCode(attributes, ESTALE)) {
    attributes = co_await GetReclaimedAttributes(request, node_id, attributes.error());
  }
  if (HasErrorCode(attributes, ESTALE) && !is_seek) {
    mount.repeated_calls.RecordRepetition(thread_id);
  }
  if (attributes && attributes->link_count > 0 && mount.node_ids.FindDirectory(node_id)) {
    CO_RETURN_IF_ERROR(co_await UpdateDirectoryPath(request, call, node_id, attributes->parent));
  }
  if (attributes) {
    mount.acl_queries.RecordAttributes(thread_id, node_id, *attributes, tracked,
                                       mount.kernel.IsRefreshThread(thread_id));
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
  // stat(2) returns the count in the reply even if the kernel discards it. Each permission check
  // by path follows a LOOKUP, whose reply has updated the mode.
  bool is_reply_discarded = false;
  if (mount.link_counts.MayRaiseLinkCount(request.GetInode(node_id)) && file.fh == 0 &&
      !HasThread(mount.helper.GetProcessId(), request.GetThreadId())) {
    pid_t helper_thread_id = 0;
    is_reply_discarded = (co_await mount.kernel.LowerSize(request.GetKernelInode(node_id),
                                                          UINT64_MAX, helper_thread_id))
                             .has_value();
  }
  Result<Attributes> attributes =
      co_await QueryAttributes(request, node_id, /*is_seek=*/file.fh != 0);
  if (!attributes && created) {
    // An error would fail an open(2) that has created its file.
    attributes = *created;
    attributes->size = co_await mount.kernel_cache.PrepareLookupSize(
        request.GetKernelInode(node_id), request.GetThreadId(), created->size);
  }
  if (HasErrorCode(attributes, ETIMEDOUT)) {
    mount.query_timeouts.RecordTimeout(request.GetThreadId());
  }
  CO_RETURN_IF_ERROR(attributes);
  if (!is_reply_discarded) {
    attributes->link_count = mount.link_counts.GetReplyLinkCount(*attributes);
  }
  ReplyWithAttributes(request, node_id, *attributes);
  co_return Status();
}

}  // namespace

void AddAttributeQueries(fuse_lowlevel_ops& operations) {
  operations.getattr = Dispatch<GetAttributes>;
}

}  // namespace diskbound
