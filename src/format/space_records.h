// Records that say who owns each block. They are changed only by transactions.
#pragma once

#include <bitset>

#include "format/superblock.h"

namespace diskbound {

// Bit i, counted from the least significant bit of the first byte, stands for block i of a group.
using BlockMask = std::bitset<kBlocksPerGroup>;
static_assert(sizeof(BlockMask) == kBlocksPerGroup / 8);

struct Region {
  static constexpr RecordType kType = RecordType::kRegion;
  void Visit(auto& archive) { archive(initialized_group_count, is_full); }

  // Groups below this index have records. The others are entirely free, whatever their sectors
  // hold, apart from the blocks of the group records.
  uint32_t initialized_group_count = 0;
  // A hint that no group has a free block.
  bool is_full = false;
};

struct Group {
  static constexpr RecordType kType = RecordType::kGroup;
  void Visit(auto& archive) { archive(allocated); }

  // Blocks that belong to a pool, an inode or the group records.
  BlockMask allocated;
};

// Blocks of one group that only `owner` may write and commit, less the runs in its journal's
// `consumed_runs`. A record without blocks is unused.
struct PoolRecord {
  static constexpr RecordType kType = RecordType::kPool;
  void Visit(auto& archive) { archive(owner, Uint48{group}, blocks); }

  Incarnation owner;
  uint64_t group = 0;
  BlockMask blocks;
};

}  // namespace diskbound
