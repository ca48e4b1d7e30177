#include "node/space/space_summary.h"

#include "format/slot_state.h"
#include "node/space/reserves.h"

namespace diskbound {

std::map<SlotIndex, uint32_t> FindOwnerlessQueues(const SlotTable& table) {
  std::map<SlotIndex, uint32_t> queues;
  for (const SlotIndex index : table.GetIndexes()) {
    const Slot& slot = table[index].value;
    if (slot.state != SlotState::kLive && slot.state != SlotState::kRecovering &&
        slot.orphan_count > 0) {
      queues[index] = slot.orphan_count;
    }
  }
  return queues;
}

SpaceSummary SummarizeSpace(const SlotTable& table, const Superblock& superblock,
                            uint64_t group_count, SlotIndex own_slot, const Usage& own_usage) {
  SpaceSummary summary = {.ownerless_queues = FindOwnerlessQueues(table)};
  SpaceTotals totals;
  for (const SlotIndex index : table.GetIndexes()) {
    const Slot& slot = table[index].value;
    totals.AddSlot(slot, index == own_slot ? own_usage : slot.usage);
    if (index == own_slot) {
      summary.own_pool_block_count = slot.pool_block_count;
    }
    const bool has_orphans = slot.state == SlotState::kLive && slot.orphan_count > 0;
    if (has_orphans && slot.pending_frees.block_count > 0) {
      summary.pending_frees[index] = slot.pending_frees;
    } else if (has_orphans || slot.state == SlotState::kRecovering) {
      summary.has_unknown_frees = true;
    }
  }
  summary.usage = totals.usage;
  summary.pool_block_count = totals.pool_block_count;
  summary.free_block_count = totals.GetFreeBlockCount(superblock.GetCapacity(group_count));
  summary.available_block_count =
      summary.free_block_count -
      std::min(summary.free_block_count, GetVolumeReserveSize(group_count));
  return summary;
}

}  // namespace diskbound
