#include "node/membership/membership.h"

#include "base/concurrency.h"

namespace diskbound {

Membership::Membership(WriteChannel& channel, SlotIndex slot_index, StoredRecord<Slot> slot,
                       SlotTable table, LeaseRenewer::Callbacks callbacks)
    : volume_(channel.GetVolume()),
      slot_index_(slot_index),
      open_lists_(channel, slot_index, slot.value.incarnation),
      detector_(channel, slot_index, slot.value, std::move(table)),
      pressure_(volume_, detector_),
      renewer_(channel, slot_index, std::move(slot), detector_, pressure_, std::move(callbacks)),
      rotator_(channel, renewer_) {}

Task<> Membership::Run(std::function<void()> on_table_read) {
  std::vector<Task<>> loops;
  loops.push_back(renewer_.Run());
  loops.push_back(detector_.Run(std::move(on_table_read)));
  return WhenAll(std::move(loops));
}

size_t Membership::GetLiveCount() const {
  return std::max<size_t>(1, std::ranges::count_if(GetTable(), IsLive));
}

bool Membership::IsResponsibleFor(SlotIndex slot) const {
  const SlotTable& table = GetTable();
  const size_t rank = std::count_if(table.begin(), table.begin() + slot_index_.GetValue(), IsLive);
  return slot.GetValue() % GetLiveCount() == rank;
}

Task<Result<std::optional<SlotIndex>>> Membership::FindSlot(Incarnation incarnation) {
  const auto find = [&](const SlotTable& table) -> std::optional<SlotIndex> {
    const auto slot = std::ranges::find(table, incarnation,
                                        [](const auto& other) { return other.value.incarnation; });
    return slot == table.end() ? std::nullopt : std::optional<SlotIndex>(slot - table.begin());
  };
  if (const std::optional<SlotIndex> index = find(GetTable())) {
    co_return index;
  }
  CO_ASSIGN_OR_RETURN(const SlotTable table, co_await ReadSlotTable(volume_, GetTable()));
  co_return find(table);
}

}  // namespace diskbound
