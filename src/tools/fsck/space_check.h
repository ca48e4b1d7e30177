// The comparison of the allocation bitmaps with the blocks that have owners.
#pragma once

#include "tools/fsck/tree_check.h"

namespace diskbound {

// A region as the volume records it.
struct RegionState {
  uint64_t first_group = 0;
  uint64_t group_count = 0;
  bool is_record_damaged = false;
  // Without maps if it is damaged.
  Region record;
  // The bitmaps of the initialized groups, with the region's maps applied. One is absent if its
  // record is damaged or contradicts the maps. If the region record is damaged, they extend to the
  // last intact group record, and those that depend on the maps are absent.
  std::vector<std::optional<Group>> groups;
};

Task<Result<RegionState>> ReadRegion(Analysis& analysis, uint64_t region);

// What the bitmap of `group` should be.
BlockMask GetExpectedMask(const Analysis& analysis, uint64_t group);

// Searches the allocated blocks that have no owner for inodes and passes those to `tree`, and then
// reports the differences that remain. Call it after all other owners have marked their blocks.
// With `is_size_inferred`, it raises the reader's group count to cover the inodes that it finds.
Task<Status> CheckSpace(Analysis& analysis, TreeCheck& tree, bool is_size_inferred);

}  // namespace diskbound
