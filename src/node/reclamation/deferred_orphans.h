// Delays the release of small orphans while many nodes delete files.
#pragma once

#include "node/membership/membership.h"
#include "node/reclamation/orphan_queue.h"

namespace diskbound {

// Files of the same age share groups, so nodes that release them at the same time conflict. After a
// random delay each node releases many at once, mostly alone, and with fewer compare-and-writes.
// See journal/deferred-reclamation.md.
class DeferredOrphans {
 public:
  DeferredOrphans(TransactionRunner& runner, const Membership& membership)
      : runner_(runner), membership_(membership) {}

  // Moves the small orphans of this node's queue out of `orphans`. If few nodes have orphans, it
  // does so only briefly, and only if `expects_more` and they would be a small batch.
  Task<> DeferSmallOrphans(std::vector<QueuedOrphan>& orphans, bool expects_more);
  // Returns all deferred orphans if their delay has ended or space is short, and otherwise none.
  // `free_share` is the number of free blocks per live node.
  std::vector<QueuedOrphan> TakeDueOrphans(uint64_t free_share);
  // The delay ends once there are more orphans than this.
  [[nodiscard]] size_t GetMaxCount() const;

 private:
  [[nodiscard]] Duration GetMaxDelay() const;

  TransactionRunner& runner_;
  const Membership& membership_;
  std::vector<QueuedOrphan> orphans_;
  uint64_t block_count_ = 0;
  Instant due_time_{};
};

}  // namespace diskbound
