// Records that say who owns each block. They are changed only by transactions.
#pragma once

#include <bitset>
#include <map>

#include "format/node_records.h"
#include "format/superblock.h"

namespace diskbound {

// Bit i, counted from the least significant bit of the first byte, stands for block i of a group.
using BlockMask = std::bitset<kBlocksPerGroup>;
static_assert(sizeof(BlockMask) == kBlocksPerGroup / 8);

// A set of blocks, by group.
using GroupMasks = std::map<uint64_t, BlockMask>;

// Bit i stands for group i of a region.
using RegionMap = std::bitset<512>;
// The groups before this one hold the volume reserve.
inline constexpr uint64_t kFirstMappedGroup = 64;

// Whether `group` has bits in the maps of its region.
inline bool IsMappedGroup(const Superblock& superblock, uint64_t group) {
  const uint64_t index = group % superblock.groups_per_region;
  return group >= kFirstMappedGroup && index > 0 && index < RegionMap().size();
}

struct Region {
  static constexpr RecordType kType = RecordType::kRegion;
  void Visit(auto& archive) {
    archive(initialized_group_count, is_full, TrailingFields(free_groups, unwritten_groups));
  }
  [[nodiscard]] bool HasGroupRecord(uint64_t index) const {
    return index < initialized_group_count &&
           (index >= unwritten_groups.size() || !unwritten_groups[index]);
  }

  // The groups from this index on are entirely free, whatever their sectors hold, apart from the
  // blocks of the group records.
  uint32_t initialized_group_count = 0;
  // A hint that no group has a free block.
  bool is_full = false;
  // The initialized groups that are entirely free although their bitmaps show every block as
  // allocated. A whole group is therefore allocated and freed without its record.
  RegionMap free_groups;
  // The initialized groups that have no record yet, and whose bitmaps count as full. Their sectors
  // can hold anything but a Group with an allocated block.
  RegionMap unwritten_groups;
};

struct Group {
  static constexpr RecordType kType = RecordType::kGroup;
  void Visit(auto& archive) { archive(allocated); }

  // Blocks that belong to a pool, an inode, the group records or Region::free_groups.
  BlockMask allocated;
};

// Blocks that only `owner` may write and commit, less the runs in its journal's `consumed_runs`. A
// record without blocks is unused.
struct PoolRecord {
  static constexpr RecordType kType = RecordType::kPool;
  // An intent must hold two bodies.
  static constexpr size_t kMaxRunCount = 12;
  void Visit(auto& archive) {
    archive(owner, Uint48{group}, blocks, TrailingSequence<decltype(runs)>{runs});
  }

  Incarnation owner;
  uint64_t group = 0;
  BlockMask blocks;
  // Blocks of other groups. A run can span groups.
  std::vector<BlockRun> runs;
};

// Returns the blocks of `runs` that lie in `group`.
BlockMask ConvertToMask(const Superblock& superblock, std::span<const BlockRun> runs,
                        uint64_t group);
// Returns the maximal runs of set bits in `mask`, whose first bit stands for `first_block`.
std::vector<BlockRun> ConvertToRuns(const BlockMask& mask, BlockNumber first_block);

// Returns the blocks of `pool` less `consumed_runs`. No mask of the result is empty.
GroupMasks GetPoolBlocks(const Superblock& superblock, const PoolRecord& pool,
                         std::span<const BlockRun> consumed_runs = {});

}  // namespace diskbound
