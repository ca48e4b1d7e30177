// Changes to the allocation log: the usage, consumed blocks and new orphans that a journal records.
#pragma once

#include "format/node_records.h"
#include "format/space_records.h"
#include "format/superblock.h"

namespace diskbound {

// What a commit changes in the journal besides the outcome. The caller makes sure that the
// allocation log has room.
struct AllocationLogChange {
  Usage usage;
  // Added to Journal::usage_deltas, which must have room.
  std::vector<UsageDelta> usage_deltas;
  // By project: the usage below the directories that the transaction moves, until the commit hooks.
  std::map<uint16_t, Usage> moved_usage;
  std::vector<BlockRun> consumed_runs;
  std::vector<InodeBlock> orphans;
  // How many of `orphans` are copies of records.
  size_t copy_count = 0;
  // Entries of the allocation log that the transaction moves into the slot's area.
  std::vector<BlockRun> checkpointed_runs;
  std::vector<InodeBlock> checkpointed_orphans;
  // The blocks of Allocator::FreeOrReuseBlocks, until Allocator::PrepareCommit.
  GroupMasks released_blocks;
};

// The checkpointed entries of `change` must be in `journal`.
void ApplyAllocationLogChange(const Superblock& superblock, const AllocationLogChange& change,
                              Journal& journal);

// Adds `run` to `runs`, as an extension of an element where that stays within one group.
void AppendRun(const Superblock& superblock, BlockRun run, std::vector<BlockRun>& runs);

}  // namespace diskbound
