// The calls with which a front end caches directory entries.
#include "node/api/filesystem.h"
#include "node/operations/call.h"

namespace diskbound {
namespace {

// RunCall validates the walk.
Task<Status> DoNothing(Node& /*node*/, Session& /*session*/) { co_return Status(); }

}  // namespace

void Filesystem::SetPathHooks(PathHooks& hooks) { node_->entry_timeouts.SetHooks(hooks); }

std::optional<CachedEntry> Filesystem::FindCachedEntry(const Credentials& caller,
                                                       const EntryName& entry, PathWalk& walk,
                                                       bool allows_timeout) {
  return node_->paths.FindEntry(caller, entry, walk, allows_timeout);
}

void Filesystem::RecordPathRequest(pid_t thread_id) {
  node_->entry_timeouts.RecordStart(thread_id);
}

Task<Status> Filesystem::ValidatePathWalk() { return RunCall<DoNothing>(*node_, CallType::kQuery); }

}  // namespace diskbound
