#include "frontend/dentries/rename_lookups.h"

#include <sys/stat.h>

#include "frontend/callers/capabilities.h"

namespace diskbound {
namespace {

Task<Result<Attributes>> RepeatLookup(Request& request, const LookupHistory::Lookup& lookup) {
  const EntryName entry{request.GetInode(lookup.parent_node_id), lookup.name};
  co_return co_await request.GetFilesystem().Lookup(request.GetMount().root, entry);
}

// Whether `previous` and the lookup that has found `attributes` name two hard links of a file that
// is in use. A second node id would give that file a second page cache or pipe.
Task<bool> IsLinkOfFileInUse(Request& request, const LookupHistory::Lookup& previous,
                             const Attributes& attributes) {
  if (attributes.link_count < 2 ||
      (S_ISREG(attributes.mode) &&
       !request.GetMount().kernel_cache.IsOpen({attributes.id, previous.node_id}))) {
    co_return false;
  }
  const Result<Attributes> current = co_await RepeatLookup(request, previous);
  co_return current && current->id == attributes.id &&
      current->change_time == attributes.change_time;
}

// The kernel derives EISDIR and ENOTDIR from the types of `source` and of the target.
Task<Status> CheckSourceIsCurrent(Request& request, const LookupHistory::Lookup& source) {
  MountState& mount = request.GetMount();
  if (!(co_await ReadSystemCall(mount.workers, request.GetThreadId())).IsRename()) {
    co_return Status();
  }
  const Result<Attributes> current = co_await RepeatLookup(request, source);
  if (current ? current->id == request.GetInode(source.node_id) : current.error().code != ENOENT) {
    co_return Status();
  }
  mount.repeated_calls.RecordRepetition(request.GetThreadId());
  // `source` may belong to an earlier system call, and must not fail the repetition too.
  mount.lookups.EndSequence(request.GetThreadId());
  co_return MakeError(ESTALE);
}

}  // namespace

Task<Result<uint64_t>> CheckRenameLookup(Request& request, LookupHistory::Lookup previous,
                                         fuse_ino_t parent, const Attributes& attributes) {
  MountState& mount = request.GetMount();
  const pid_t thread_id = request.GetThreadId();
  const uint64_t node_id = mount.node_ids.FindNodeId(NodeIdTable::MakeKey(attributes, parent));
  if (previous.node_id == 0 || previous.node_id == parent) {
    co_return 0;
  }
  if (previous.node_id == node_id) {
    // overlayfs fails if a lookup in one of its layers returns a new node id.
    const bool is_excluded =
        (co_await ReadSystemCall(mount.workers, thread_id)).MayBeRename() &&
        !co_await IsLinkOfFileInUse(request, previous, attributes) &&
        !(mount.may_have_overlay && co_await IsOverlayRequest(mount.workers, thread_id));
    co_return is_excluded ? node_id : 0;
  }
  if (mount.node_ids.FindDirectory(previous.node_id).has_value() != S_ISDIR(attributes.mode)) {
    CO_RETURN_IF_ERROR(co_await CheckSourceIsCurrent(request, previous));
  }
  co_return 0;
}

}  // namespace diskbound
