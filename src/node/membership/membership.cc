#include "node/membership/membership.h"

#include <spdlog/spdlog.h>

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
      rotator_(channel, renewer_) {
  RecordLostWrites();
}

void Membership::RecordLostWrites() {
  const auto has_report = [](const SlotEntry& slot) { return slot.value.deferred_error_count > 0; };
  if (!has_lost_write_ && std::ranges::any_of(GetTable(), has_report)) {
    has_lost_write_ = true;
    spdlog::error("{}", CheckNoLostWrite().error().ToString());
  }
}

Status Membership::CheckNoLostWrite() const {
  if (has_lost_write_ || volume_.GetDevice().GetDeferredErrorCount() > 0) {
    return MakeError(EROFS,
                     "the array has reported a lost write, so changes are refused; unmount all "
                     "nodes, and run `diskbound fsck --repair --verify-data`");
  }
  return {};
}

Task<> Membership::Run(std::function<void()> on_table_read) {
  std::vector<Task<>> loops;
  loops.push_back(renewer_.Run());
  loops.push_back(detector_.Run([this, on_table_read = std::move(on_table_read)] {
    RecordLostWrites();
    on_table_read();
  }));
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
