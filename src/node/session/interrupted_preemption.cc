#include "node/session/interrupted_preemption.h"

#include <spdlog/spdlog.h>

#include "format/slot_state.h"
#include "node/membership/slot_table.h"

namespace diskbound {
namespace {

// A host may lack the driver support or the privilege, and recovery must not wait for ever.
constexpr int kMaxLunResetCount = 3;

// Returns false if another recoverer closes the journal. A reset disturbs every host, so it takes a
// change of the slot's `recoverer`, which restarts the wait of the others.
Task<Result<bool>> WaitForResetTurn(TransactionRunner& runner, const FencingAccess& access,
                                    Slot& victim) {
  const Timing& timing = runner.GetVolume().GetTiming();
  // Counts sleeps, so that a stall of the device does not end the wait.
  for (Duration waited_time{};; waited_time += timing.reread_interval) {
    CO_ASSIGN_OR_RETURN(const Journal journal, co_await access.journal.Read());
    CO_ASSIGN_OR_RETURN(Slot slot, co_await access.slot.Read());
    if (journal.is_closed || GetSlotProgress(slot) != GetSlotProgress(victim)) {
      co_return false;
    }
    if (std::exchange(victim.recoverer, slot.recoverer) != slot.recoverer) {
      waited_time = {};
    }
    if (waited_time >= timing.command_timeout) {
      slot.recoverer = runner.GetJournal().GetIncarnation();
      CO_ASSIGN_OR_RETURN(const bool is_replaced, co_await access.slot.Replace(std::move(slot)));
      if (is_replaced) {
        co_return true;
      }
    }
    if (!co_await runner.GetChannel().Sleep(timing.reread_interval)) {
      co_return MakeError(ErrorKind::kRevoked);
    }
  }
}

// An array's clone of the LUN lacks the key of every slot, and one reset serves them all.
Task<Status> ResetLunForAllSlots(Volume& volume, const Slot& victim) {
  std::vector<uint64_t> keys = ListReservationKeys(victim);
  for (const SlotEntry& entry : (co_await ReadSlotTable(volume)).value_or(SlotTable())) {
    keys.push_back(entry.value.reservation_key);
  }
  for (const uint64_t absent_key : ListReservationKeys(victim)) {
    CO_RETURN_IF_ERROR(co_await volume.GetDevice().ResetLun(absent_key, keys));
  }
  co_return Status();
}

}  // namespace

Task<Status> EndAcceptedCommands(TransactionRunner& runner, const FencingAccess& access,
                                 Slot victim) {
  const BlockDevice& device = runner.GetVolume().GetDevice();
  if (!access.has_reservations ||
      std::ranges::none_of(ListReservationKeys(victim),
                           [&](uint64_t key) { return device.MayBePreempting(key); })) {
    co_return Status();
  }
  for (int count = 0; count < kMaxLunResetCount; ++count) {
    CO_ASSIGN_OR_RETURN(const bool needs_reset, co_await WaitForResetTurn(runner, access, victim));
    if (!needs_reset) {
      break;
    }
    const Status status = co_await ResetLunForAllSlots(runner.GetVolume(), victim);
    spdlog::warn("the preemption of node {:?} was not confirmed; {}", victim.node_name,
                 status ? "the LUN has been reset" : status.error().ToString());
    if (status) {
      break;
    }
  }
  co_return Status();
}

}  // namespace diskbound
