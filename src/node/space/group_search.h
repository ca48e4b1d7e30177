// Finds groups with free blocks, and initializes group records on first use.
#pragma once

#include <deque>

#include "node/space/bitmap.h"
#include "node/space/damage_map.h"

namespace diskbound {

// Nodes start at random regions, which keeps them apart; safety comes from the transactions that
// take the blocks. One call at a time.
class GroupSearch {
 public:
  struct Candidate {
    uint64_t group = 0;
    // Without the volume reserve, when the group was read.
    size_t free_block_count = 0;
  };

  GroupSearch(TransactionRunner& runner, DamageMap& damage, uint64_t group_count)
      : runner_(runner), damage_(damage), group_count_(group_count) {}

  // Returns at most `max_group_count` distinct groups that recently had free blocks, and no more
  // than it takes to reach `block_count`. Returns none only after a pass over all regions; without
  // `trusts_hints` that includes those marked as full.
  Task<Result<std::vector<Candidate>>> Find(uint64_t block_count, size_t max_group_count,
                                            bool trusts_hints);

 private:
  struct RegionEntry {
    uint64_t index = 0;
    Region record;
  };

  Task<Status> FindCandidates(bool trusts_hints);
  // Queues the regions of one slice of the region table, in random order.
  Task<Status> ReadRegionSlice(uint64_t slice, bool trusts_hints);
  // Returns when it has found candidates or the queue is empty.
  Task<Status> ScanQueuedRegions(bool trusts_hints);
  // Initializes groups of the first region in the queue, or scans and dequeues it if damage
  // prevents that.
  Task<Status> ExtendFirstRegion(bool may_skip_group);
  // Creates up to `max_count` group records of `region`, the first in the queue, as the new
  // candidates. With `skips_records` it only advances the region's count.
  Task<Status> InitializeGroups(uint64_t region, uint32_t max_count, bool skips_records = false);
  // Ignores damage, since the hint is optional.
  Task<Status> SetHint(uint64_t region, bool is_full);
  // Adds the region's candidates, and corrects its hint.
  Task<Status> ScanRegion(const RegionEntry& region);
  Task<Status> MarkFull(RegionEntry region);
  Task<Result<size_t>> AddCandidates(const RegionEntry& region);
  [[nodiscard]] uint64_t GetGroupCount(uint64_t region) const;

  TransactionRunner& runner_;
  DamageMap& damage_;
  uint64_t group_count_;
  // At most one slice.
  std::deque<RegionEntry> regions_;
  // The result of at most one scan. Taken from the back.
  std::vector<Candidate> candidates_;
};

}  // namespace diskbound
