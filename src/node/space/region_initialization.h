// Initializes the groups of a region on first use, so that mkfs and grow need not.
#pragma once

#include "node/space/bitmap.h"
#include "node/space/damage_map.h"

namespace diskbound {

// A region's record, as of the last read.
struct RegionEntry {
  uint64_t index = 0;
  // The groups of the region that lie within the volume.
  uint64_t group_count = 0;
  Region record;

  [[nodiscard]] bool IsInitialized() const { return record.initialized_group_count >= group_count; }
};

// Free blocks that a search has seen.
struct SpaceCandidate {
  uint64_t group = 0;
  // Without the volume reserve.
  size_t free_block_count = 0;
  // The blocks are not in the bitmap of `group`, but in the map of its region.
  bool is_region_map = false;
  // The number of runs of free blocks, if a scan has read the bitmap.
  size_t free_run_count = 0;
  // Large files use these blocks like a whole group.
  bool is_for_large_files = false;
};

SpaceCandidate MakeRegionMapCandidate(const Superblock& superblock, const RegionEntry& region);

// Reads up to `max_count` regions from `first` on, of a volume with `group_count` groups. Omits the
// damaged ones, and reports them to `damage`.
Task<Result<std::vector<RegionEntry>>> ReadRegions(TransactionRunner& runner, DamageMap& damage,
                                                   uint64_t group_count, uint64_t first,
                                                   uint64_t max_count);

// Initializes the next groups of `region`, updates its `record`, and returns their free blocks.
// Mapped groups need no record; the call creates up to `max_record_count` for the others. If that
// is 0, it skips one group, whose record is damaged.
Task<Result<std::vector<SpaceCandidate>>> InitializeGroups(TransactionRunner& runner,
                                                           RegionEntry& region,
                                                           uint32_t max_record_count = 16);

}  // namespace diskbound
