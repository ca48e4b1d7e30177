// Finds free blocks by scanning the group records of each region.
#pragma once

#include <deque>

#include "node/space/region_initialization.h"

namespace diskbound {

// Nodes start at random regions, which keeps them apart; safety comes from the transactions that
// take the blocks. One call at a time.
class GroupSearch {
 public:
  using Candidate = SpaceCandidate;

  GroupSearch(TransactionRunner& runner, DamageMap& damage, uint64_t group_count)
      : runner_(runner), damage_(damage), group_count_(group_count) {}

  // Returns at most `max_group_count` distinct groups that recently had free blocks, and no more
  // than it takes to reach `block_count`. Returns none only after a pass over all regions; without
  // `trusts_hints` that includes those marked as full.
  Task<Result<std::vector<Candidate>>> Find(uint64_t block_count, size_t max_group_count,
                                            bool trusts_hints);
  // Like Find, for groups whose bitmaps are at least half free. Scans at most one region, from a
  // slice that starts below `end_region`.
  Task<Result<std::vector<Candidate>>> FindPartialGroups(uint64_t block_count,
                                                         size_t max_group_count,
                                                         uint64_t end_region);
  // For a nearly full volume. Scans a few regions, and returns the groups that are worth refilling,
  // those with the most free blocks first. Each suits either large files or small ones.
  Task<Result<std::vector<Candidate>>> FindReusableGroups();

 private:
  // Adds the candidates of the next initialized region. If none is queued, first queues a
  // random slice that starts below `end_region`.
  Task<Status> ScanNextRegion(uint64_t end_region = UINT64_MAX);
  std::vector<Candidate> TakeCandidates(uint64_t block_count, size_t max_group_count);
  Task<Status> FindCandidates(bool trusts_hints);
  // Queues the regions of one slice of the region table, in random order.
  Task<Status> ReadRegionSlice(uint64_t slice, bool trusts_hints);
  // Returns when it has found candidates or the queue is empty.
  Task<Status> ScanQueuedRegions(bool trusts_hints);
  // Initializes groups of the first region in the queue, or scans and dequeues it if damage
  // prevents that.
  Task<Status> ExtendFirstRegion(bool may_skip_group);
  // Ignores damage, since the hint is optional.
  Task<Status> SetHint(uint64_t region, bool is_full);
  // Adds the region's candidates, and corrects its hint.
  Task<Status> ScanRegion(const RegionEntry& region);
  Task<Status> MarkFull(RegionEntry region);
  Task<Result<size_t>> AddCandidates(RegionEntry region);

  TransactionRunner& runner_;
  DamageMap& damage_;
  uint64_t group_count_;
  // At most one slice.
  std::deque<RegionEntry> regions_;
  // The result of at most one scan. Taken from the back.
  std::vector<Candidate> candidates_;
};

}  // namespace diskbound
