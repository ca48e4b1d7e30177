// Finds regions whose maps have whole groups, by sampling the region table.
#pragma once

#include "node/space/region_initialization.h"

namespace diskbound {

// GroupSearch finds whatever the samples miss. One call at a time.
class RegionSearch {
 public:
  RegionSearch(TransactionRunner& runner, DamageMap& damage) : runner_(runner), damage_(damage) {}

  // Returns the maps of a few regions, and no more than it takes to reach `block_count`. The volume
  // has `group_count` groups.
  Task<Result<std::vector<SpaceCandidate>>> FindRegions(uint64_t block_count, uint64_t group_count);
  // Whether a sample of the last heartbeat interval had no whole group.
  [[nodiscard]] bool HasFailedRecently() const {
    return runner_.GetRuntime().Now() < next_sample_time_;
  }
  // Call if the last result was out of date.
  void DiscardRemainder() { remainder_ = {}; }

 private:
  // Returns regions with whole groups, those with the most first.
  Task<Result<std::vector<RegionEntry>>> SampleRegions(uint64_t block_count, uint64_t group_count);

  TransactionRunner& runner_;
  DamageMap& damage_;
  // What the last result has left in its last region. Continuing there keeps a file in few regions.
  SpaceCandidate remainder_;
  Instant next_sample_time_{};
};

}  // namespace diskbound
