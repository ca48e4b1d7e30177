// The volume's space, added up from the slot table.
#pragma once

#include <map>

#include "node/membership/slot_table.h"

namespace diskbound {

struct SpaceSummary {
  Usage usage;
  // Neither used nor quarantined. The pools of live nodes count as free.
  uint64_t free_block_count = 0;
  // `free_block_count` less the volume reserve.
  uint64_t available_block_count = 0;
  uint64_t pool_block_count = 0;
  // The part of `pool_block_count` that this node's last heartbeat has reported.
  uint64_t own_pool_block_count = 0;
  // Both are for the blocks that a live node's orphans or a recovery will free without anybody's
  // help. The second has the slots that report their number, by slot index.
  bool has_unknown_frees = false;
  std::map<SlotIndex, PendingFrees> pending_frees;
  // Slot::orphan_count of the slots with orphans and without a node, by slot index. The counts
  // include files that are still open.
  std::map<SlotIndex, uint32_t> ownerless_queues;
};

// Returns SpaceSummary::ownerless_queues.
std::map<SlotIndex, uint32_t> FindOwnerlessQueues(const SlotTable& table);

// Takes the usage of `own_slot` from `own_usage`, which is more recent than its heartbeat.
SpaceSummary SummarizeSpace(const SlotTable& table, const Superblock& superblock,
                            uint64_t group_count, SlotIndex own_slot, const Usage& own_usage);

}  // namespace diskbound
