#include "tools/admin/deferred_errors.h"

namespace diskbound {

Task<Status> StoreDeferredErrorCount(Runtime& runtime, BlockDevice& device, uint32_t error_count) {
  CO_ASSIGN_OR_RETURN(const AdminVolume volume, co_await AdminVolume::Open(runtime, device));
  CO_RETURN_IF_ERROR(RequireCurrentFormat(volume.superblock.format_version));
  CO_ASSIGN_OR_RETURN(const Bytes table, co_await volume.ReadSlotTable());
  const auto slots = volume.DecodeSlotTable(table);
  for (const SlotIndex index : slots.GetIndexes()) {
    if (!slots[index] || slots[index]->state != SlotState::kFree) {
      continue;
    }
    // A node may have joined since the read, and its heartbeats would replace the count.
    bool is_free = false;
    const auto raise_count = [&](Slot& slot) {
      is_free = slot.state == SlotState::kFree;
      slot.deferred_error_count = std::max(slot.deferred_error_count, error_count);
      return is_free;
    };
    CO_RETURN_IF_ERROR(
        co_await volume.Update<Slot>(Superblock::GetSlotAddress(index), raise_count));
    if (is_free) {
      co_return Status();
    }
  }
  co_return MakeError(ENOSPC, "no slot is free");
}

}  // namespace diskbound
