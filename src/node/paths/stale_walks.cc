#include "node/paths/stale_walks.h"

#include "base/coverage.h"

namespace diskbound {

void StaleWalks::AddEntry(const std::string& name) {
  names_.insert(name);
  expiry_time_ = runtime_.Now();
  refusal_counts_ = BoundedCache<pid_t, int>(kThreadHistorySize);
}

bool StaleWalks::MayBeStale(const PathWalk& walk) {
  if (names_.empty()) {
    return false;
  }
  const bool is_marked = IsMarked(walk.directory) || IsMarked(walk.other_directory);
  if (walk.thread_id == 0) {
    return is_marked && runtime_.Now() - expiry_time_ < lease_period_;
  }
  int* const refusal_count = refusal_counts_.Find(walk.thread_id);
  if (refusal_count != nullptr && !is_marked) {
    // The thread has started another walk.
    *refusal_count = kMaxRefusalCount;
  }
  return is_marked && (refusal_count == nullptr || *refusal_count < kMaxRefusalCount);
}

Task<Status> StaleWalks::CheckWalk(PathHooks* hooks, const PathWalk& walk) {
  const Instant expiry_time = expiry_time_;
  bool is_stale = true;
  if (hooks != nullptr && walk.thread_id != 0) {
    is_stale = co_await hooks->MayHaveWalked(walk.thread_id, names_, expiry_time);
    is_stale = is_stale || expiry_time != expiry_time_;
  }
  // The thread does not receive the result of a cancelled call.
  CO_RETURN_IF_ERROR((co_await GetCallContext()).CheckNotCancelled());
  const int* const previous_count = refusal_counts_.Find(walk.thread_id);
  const int count = (previous_count != nullptr ? *previous_count : 0) + 1;
  refusal_counts_.Insert(walk.thread_id, is_stale && walk.is_lookup ? count : kMaxRefusalCount);
  if (is_stale) {
    CountBranch("directory_key.walk_refused");
    co_return MakeError(ESTALE);
  }
  co_return Status();
}

}  // namespace diskbound
