// The free blocks that ordinary allocation leaves alone. journal/volume-reserve.md has the options.
#pragma once

#include <algorithm>

#include "base/result.h"
#include "format/space_records.h"

namespace diskbound {

// The node reserve: each node keeps this many blocks of its pool for metadata, so that it can
// commit accepted writes on a full volume.
inline constexpr uint64_t kNodeReserveSize = 16;

// The volume reserve: each of the first kReserveGroupCount groups keeps kGroupReserveSize blocks
// free in the bitmap, for nodes that have used their node reserve or joined too late to get one.
inline constexpr uint64_t kReserveGroupCount = kFirstMappedGroup;
inline constexpr uint64_t kGroupReserveSize = 16;

// Whether `result` says that ordinary allocation has found no block, because the volume is full or
// because the free blocks have damaged records. The reserves may still have one.
template <typename T>
bool IsOutOfBlocks(const Result<T>& result) {
  return HasErrorCode(result, ENOSPC) || IsDamage(result);
}

inline uint64_t GetVolumeReserveSize(uint64_t group_count) {
  return std::min(group_count, kReserveGroupCount) * kGroupReserveSize;
}

// The free blocks of the group at `index`, less its part of the volume reserve and the
// `excluded` blocks.
inline uint64_t GetAvailableCount(uint64_t index, const Group& group,
                                  const BlockMask& excluded = {}) {
  const uint64_t free_count = kBlocksPerGroup - (group.allocated | excluded).count();
  return free_count - std::min(free_count, index < kReserveGroupCount ? kGroupReserveSize : 0);
}

}  // namespace diskbound
