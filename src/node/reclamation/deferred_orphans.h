// Delays the release of small orphans while many nodes delete files.
#pragma once

#include "node/membership/membership.h"
#include "node/reclamation/orphan_queue.h"

namespace diskbound {

// Files of the same age share groups, so nodes that release them at the same time conflict. After a
// random delay each node releases many at once, mostly alone, and with fewer compare-and-writes.
// Most of them leave the queue before that, through OrphanMerger. See
// journal/deferred-reclamation.md and journal/orphan-merging.md.
class DeferredOrphans {
 public:
  DeferredOrphans(TransactionRunner& runner, const Membership& membership)
      : runner_(runner), membership_(membership) {}

  // Moves the small orphans of this node's queue out of `orphans`. If few nodes have orphans, it
  // does so only briefly, and only if `expects_more` and they would be a small batch.
  Task<> DeferSmallOrphans(std::vector<QueuedOrphan>& orphans, bool expects_more);
  // Returns all deferred orphans if space is short, and otherwise those whose delay has ended.
  // `free_share` is the number of free blocks per live node.
  std::vector<QueuedOrphan> TakeDueOrphans(uint64_t free_share);
  // Returns the deferred orphans that have left the queue. Call it after each heartbeat. No other
  // call may take orphans meanwhile.
  Task<std::vector<QueuedOrphan>> TakeMergedOrphans();
  // Whether orphans have been deferred for a merge.
  [[nodiscard]] bool AwaitsMerge() const;
  // The delay ends once there are more orphans than this.
  [[nodiscard]] size_t GetMaxCount() const;

 private:
  struct DeferredOrphan {
    QueuedOrphan orphan;
    uint64_t block_count = 0;
    // Until then, it stays beyond `due_time_`. Unset unless it is mergeable.
    std::optional<Instant> merge_deadline;
  };

  [[nodiscard]] Duration GetMaxDelay() const;
  // Removes the elements of `orphans_` for whose index `is_taken` holds.
  std::vector<QueuedOrphan> TakeOrphans(absl::FunctionRef<bool(size_t)> is_taken);

  TransactionRunner& runner_;
  const Membership& membership_;
  std::vector<DeferredOrphan> orphans_;
  uint64_t block_count_ = 0;
  Instant due_time_{};
  uint64_t heartbeat_count_ = 0;
};

}  // namespace diskbound
