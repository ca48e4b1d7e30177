#include "node/space/space_summary.h"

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
  int64_t quarantined_count = 0;
  for (const SlotIndex index : table.GetIndexes()) {
    const Slot& slot = table[index].value;
    summary.usage += slot.closed_journal_usage;
    summary.usage += index == own_slot ? own_usage : slot.usage;
    if (slot.state == SlotState::kQuarantined) {
      quarantined_count += slot.pool_block_count;
    } else {
      summary.pool_block_count += slot.pool_block_count;
    }
    if (slot.state == SlotState::kLive || slot.state == SlotState::kRecovering) {
      summary.has_pending_frees |= slot.orphan_count > 0 || slot.state == SlotState::kRecovering;
    }
  }
  // Heartbeats of different ages can show a block's release without its allocation.
  const auto limit = static_cast<int64_t>(superblock.GetCapacity(group_count));
  summary.free_block_count =
      std::clamp<int64_t>(limit - summary.usage.block_count - quarantined_count, 0, limit);
  summary.available_block_count =
      summary.free_block_count -
      std::min(summary.free_block_count, GetVolumeReserveSize(group_count));
  return summary;
}

}  // namespace diskbound
