#include "node/api/free_slot.h"

#include "node/membership/slot_table.h"
#include "node/session/external_recovery.h"
#include "protocol/read_superblock.h"

namespace diskbound {

Task<Status> EnsureFreeSlot(Runtime& runtime, SnapshotDevice& device, Superblock superblock) {
  CO_RETURN_IF_ERROR(RequireCurrentFormat(superblock.format_version));
  Volume volume(runtime, device, superblock);
  CO_ASSIGN_OR_RETURN(const SlotTable table, co_await ReadSlotTable(volume));
  std::map<SlotIndex, Slot> victims;
  for (const SlotIndex index : table.GetIndexes()) {
    if (table[index].is_damaged) {
      continue;
    }
    if (table[index].value.state == SlotState::kFree) {
      co_return Status();
    }
    victims = {{index, table[index].value}};
  }
  const Status status = co_await RecoverSlots(volume, victims, /*is_drained=*/true);
  co_await volume.GetTasks().Join();
  co_return status;
}

}  // namespace diskbound
