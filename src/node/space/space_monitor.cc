#include "node/space/space_monitor.h"

#include "base/concurrency.h"
#include "node/space/bitmap.h"

namespace diskbound {
namespace {

// A quarantine ends in the slot's backup if the device refuses the write of the slot.
// ReadSlotTable does not read the backup of a slot that it already knows as quarantined.
Task<Status> UpdateQuarantineSizes(Volume& volume, SlotTable& table) {
  std::vector<SlotIndex> indexes;
  for (const SlotIndex index : table.GetIndexes()) {
    if (const SlotEntry& slot = table[index];
        slot.value.state == SlotState::kQuarantined && !slot.is_backup && !slot.is_damaged) {
      indexes.push_back(index);
    }
  }
  co_return co_await ForEachConcurrently(indexes, 64, [&](SlotIndex index) -> Task<Status> {
    const Result<SlotEntry> current = co_await ReadSlot(volume, index);
    if (IsDamage(current)) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(current);
    if (current->is_backup) {
      table[index].value.pool_block_count = current->value.pool_block_count;
    }
    co_return Status();
  });
}

}  // namespace

SpaceSummary SpaceMonitor::SummarizeTable(const SlotTable& table) const {
  return SummarizeSpace(table, runner_.GetVolume().GetSuperblock(), group_count_,
                        membership_.GetSlotIndex(), runner_.GetJournal().GetJournal().usage);
}

Task<Result<SpaceSummary>> SpaceMonitor::ReadSummary() {
  Volume& volume = runner_.GetVolume();
  auto [group_count, table] = co_await WhenBoth(ReadGroupCount(volume, group_count_),
                                                ReadSlotTable(volume, membership_.GetTable()));
  CO_RETURN_IF_ERROR(group_count);
  CO_RETURN_IF_ERROR(table);
  group_count_ = std::max(group_count_, *group_count);
  CO_RETURN_IF_ERROR(co_await UpdateQuarantineSizes(volume, *table));
  co_return SummarizeTable(*table);
}

}  // namespace diskbound
