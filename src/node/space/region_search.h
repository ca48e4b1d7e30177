// Finds regions whose maps have whole groups, by sampling the region table.
#pragma once

#include "node/space/region_initialization.h"
#include "node/space/space_monitor.h"

namespace diskbound {

// Searches the preferred regions, and extends them only if they lack whole groups
// (journal/thin-luns.md). GroupSearch finds whatever the samples miss. One call at a time.
class RegionSearch {
 public:
  RegionSearch(TransactionRunner& runner, DamageMap& damage, const SpaceMonitor& monitor)
      : runner_(runner), damage_(damage), monitor_(monitor) {}

  // Returns the maps of a few regions, and no more than it takes to reach `block_count`.
  Task<Result<std::vector<SpaceCandidate>>> FindRegions(uint64_t block_count);
  // SpaceMonitor::GetPreferredRegionCount(), or more if that has not sufficed.
  [[nodiscard]] uint64_t GetEndRegion() const {
    return std::max(monitor_.GetPreferredRegionCount(), extended_end_);
  }
  // Whether a sample of the last heartbeat interval had no whole group.
  [[nodiscard]] bool HasFailedRecently() const {
    return runner_.GetRuntime().Now() < next_sample_time_;
  }
  // Call if the last result was out of date.
  void DiscardRemainder() { remainder_ = {}; }

 private:
  class Ranking;

  // Returns regions with whole groups, those with the most first.
  Task<Result<std::vector<RegionEntry>>> SampleRegions(uint64_t block_count);
  // Adds samples of the regions below `end` until `ranking` has `block_count` blocks.
  Task<Status> SampleBelow(uint64_t end, uint64_t block_count, Ranking& ranking);
  Task<Status> ReadSample(uint64_t first, uint64_t end, Ranking& ranking);

  TransactionRunner& runner_;
  DamageMap& damage_;
  const SpaceMonitor& monitor_;
  // What the last result has left in its last region. Continuing there keeps a file in few regions.
  SpaceCandidate remainder_;
  // The index of the sample with which the last search ended, and the next one starts.
  uint64_t last_sample_ = UINT64_MAX;
  uint64_t extended_end_ = 0;
  Instant next_sample_time_{};
};

}  // namespace diskbound
