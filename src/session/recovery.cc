#include "session/recovery.h"

#include <spdlog/spdlog.h>

#include "allocator/bitmap.h"
#include "allocator/orphan_queue.h"
#include "membership/membership.h"
#include "runtime/coverage.h"
#include "volume/backoff.h"

namespace diskbound {
namespace {

// Returns the slot once it is not live, or nothing if `victim` has left it.
Task<Result<std::optional<BareRecord<Slot>>>> ReadEndedSlot(TransactionRunner& runner,
                                                            uint32_t index, Incarnation victim) {
  for (;;) {
    CO_ASSIGN_OR_RETURN(BareRecord<Slot> slot, co_await runner.GetVolume().ReadBare<Slot>(
                                                   Superblock::GetSlotAddress(index)));
    if (slot.value.incarnation != victim || slot.value.state == SlotState::kFree) {
      co_return std::nullopt;
    }
    if (slot.value.state != SlotState::kLive) {
      co_return slot;
    }
    CO_RETURN_IF_ERROR(co_await TakeOverSlot(runner.GetChannel(), index, slot, 0));
  }
}

// Returns whether the commands of `key` are known to have ended. If not, a peer has removed the
// key, and it is that peer which frees the window.
Task<Result<bool>> Fence(WriteChannel& channel, uint64_t key) {
  for (Backoff backoff(channel.GetVolume()); !channel.IsRevoked();) {
    const Status status = co_await channel.GetVolume().GetDevice().PreemptAndAbort(key);
    if (HasErrorKind(status, ErrorKind::kNotRegistered)) {
      channel.Revoke("a peer removed this node's reservation key");
    } else if (HasErrorKind(status, ErrorKind::kUnavailable)) {
      CO_RETURN_IF_ERROR(co_await backoff.Wait());
    } else if (HasErrorKind(status, ErrorKind::kKeyAlreadyRemoved)) {
      CountBranch("recovery.key_already_removed");
      co_return false;
    } else {
      co_return status.map([] { return true; });
    }
  }
  co_return MakeError(ErrorKind::kRevoked);
}

}  // namespace

Task<Status> RecoverSlot(TransactionRunner& runner, uint32_t index, Incarnation victim,
                         bool is_drained) {
  WriteChannel& channel = runner.GetChannel();
  CO_ASSIGN_OR_RETURN(std::optional<BareRecord<Slot>> slot,
                      co_await ReadEndedSlot(runner, index, victim));
  if (!slot) {
    co_return Status();
  }
  if (runner.GetVolume().GetDevice().HasReservations() && slot->value.reservation_key != 0) {
    CO_ASSIGN_OR_RETURN(const bool is_fenced, co_await Fence(channel, slot->value.reservation_key));
    is_drained = is_drained || is_fenced;
  }
  CO_ASSIGN_OR_RETURN(const Journal journal,
                      co_await CloseJournal(channel, runner.GetReader(), victim));
  CO_RETURN_IF_ERROR(co_await AdoptOrphans(runner, index, victim, journal));
  CO_ASSIGN_OR_RETURN(const uint64_t quarantined_count,
                      co_await SettleWindow(runner, index, victim, journal, is_drained));
  CO_ASSIGN_OR_RETURN(const std::vector<QueuedOrphan> orphans,
                      co_await ReadOrphanQueue(runner, index));
  // A quarantine can have shrunk, if an earlier release was interrupted.
  while (slot && (slot->value.state == SlotState::kRecovering || quarantined_count == 0 ||
                  quarantined_count < slot->value.window_block_count)) {
    Slot settled = slot->value;
    if (settled.state == SlotState::kRecovering) {
      settled.settled_usage += journal.usage;
    }
    settled.state = quarantined_count > 0 ? SlotState::kQuarantined : SlotState::kFree;
    settled.usage = {};
    settled.recoverer = 0;
    settled.window_block_count = quarantined_count;
    settled.orphan_count = orphans.size();
    settled.needs_space = false;
    settled.open_inodes.clear();
    CO_ASSIGN_OR_RETURN(
        const bool is_settled,
        co_await channel.Replace(Superblock::GetSlotAddress(index), *slot, settled));
    if (is_settled) {
      CountBranch(quarantined_count > 0 ? "recovery.quarantined" : "recovery.released");
      spdlog::info("settled slot {} of node {:?} (incarnation {}): {} blocks in quarantine", index,
                   settled.node_name, victim, quarantined_count);
      break;
    }
    CountBranch("recovery.settlement_raced");
    CO_ASSIGN_OR_RETURN(slot, co_await ReadEndedSlot(runner, index, victim));
  }
  co_return Status();
}

}  // namespace diskbound
