// Makes the kernel repeat the path walks that have used out-of-date entries.
#pragma once

#include "base/bounded_cache.h"
#include "base/limits.h"
#include "node/api/path_walk.h"

namespace diskbound {

// A request does not say whether it comes from a walk or through a descriptor, and a walk can take
// any time. But once the entries have expired, each thread has at most one such walk left. So only
// a thread's first request is refused, and not even that if its system call rules the walk out.
class StaleWalks {
 public:
  StaleWalks(Runtime& runtime, Duration lease_period)
      : runtime_(runtime), lease_period_(lease_period) {}

  // Records that an entry with `name`, which has expired, may have been used after its change.
  void AddEntry(const std::string& name);
  // Records that such a walk can arrive at `directory` without a request.
  void MarkDirectory(InodeId directory) { directories_.Insert(directory, true); }
  [[nodiscard]] bool IsMarked(InodeId directory) {
    return !names_.empty() && directories_.Find(directory) != nullptr;
  }

  // Must be called for every request. If it returns true, CheckWalk decides.
  [[nodiscard]] bool MayBeStale(const PathWalk& walk);
  // Fails with ESTALE unless `hooks`, which may be null, rule a stale walk out.
  Task<Status> CheckWalk(PathHooks* hooks, const PathWalk& walk);

 private:
  // One walk takes ESTALE from the revalidation of an entry and from the lookup that follows it.
  static constexpr int kMaxRefusalCount = 3;

  Runtime& runtime_;
  const Duration lease_period_;
  std::set<std::string> names_;
  // The time of the last AddEntry.
  Instant expiry_time_{};
  BoundedCache<InodeId, bool> directories_{16384};
  // By thread, since `expiry_time_`. kMaxRefusalCount means that the thread has no stale walk.
  BoundedCache<pid_t, int> refusal_counts_{kThreadHistorySize};
};

}  // namespace diskbound
