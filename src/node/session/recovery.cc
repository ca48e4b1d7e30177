#include "node/session/recovery.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "node/membership/membership.h"
#include "node/space/bitmap.h"
#include "node/space/pin_list.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

// Returns the slot once it is not live, or nothing if `victim` has left it.
Task<Result<std::optional<SlotEntry>>> ReadEndedSlot(TransactionRunner& runner, SlotIndex index,
                                                     Incarnation victim) {
  for (;;) {
    CO_ASSIGN_OR_RETURN(SlotEntry slot, co_await ReadSlot(runner.GetVolume(), index));
    if (slot.value.incarnation != victim || slot.value.state == SlotState::kFree) {
      co_return std::nullopt;
    }
    if (slot.value.state != SlotState::kLive) {
      co_return slot;
    }
    CO_RETURN_IF_ERROR(co_await TakeOverSlot(runner.GetChannel(), index, slot, kNoIncarnation));
  }
}

// Returns whether the commands of `key` are known to have ended. If not, a peer has removed the
// key, and it is that peer which frees the pool.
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

struct AreaState {
  uint64_t quarantined_block_count = 0;
  size_t orphan_count = 0;
  // The allocation log or the pool could not be settled, so the slot must keep naming its
  // incarnation.
  bool has_damage = false;
};

Task<Result<AreaState>> RecoverArea(TransactionRunner& runner, SlotIndex index, const Slot& slot,
                                    const Journal& journal, bool is_drained) {
  const Status adoption = co_await AdoptOrphans(runner, index, slot.incarnation, journal);
  if (!IsDamage(adoption)) {
    CO_RETURN_IF_ERROR(adoption);
  }
  const Result<uint64_t> block_count =
      co_await ReleaseOrQuarantinePool(runner, index, slot.incarnation, journal, is_drained);
  if (!IsDamage(block_count)) {
    CO_RETURN_IF_ERROR(block_count);
  }
  CO_ASSIGN_OR_RETURN(const OrphanQueueContents queue, co_await ScanOrphanQueue(runner, index));
  CO_ASSIGN_OR_RETURN(const PinListSet pin_lists, co_await FindUsedPinLists(runner, index));
  // Any positive count makes a reclaimer examine the area.
  const bool has_uncounted_orphans = pin_lists.any() || !queue.damaged_records.empty();
  co_return AreaState{.quarantined_block_count = block_count.value_or(slot.pool_block_count),
                      .orphan_count = queue.orphans.size() + (has_uncounted_orphans ? 1 : 0),
                      .has_damage = !adoption || !block_count};
}

}  // namespace

Task<Status> RecoverSlot(TransactionRunner& runner, SlotIndex index, Incarnation victim,
                         bool is_drained) {
  WriteChannel& channel = runner.GetChannel();
  CO_ASSIGN_OR_RETURN(std::optional<SlotEntry> slot, co_await ReadEndedSlot(runner, index, victim));
  if (!slot) {
    co_return Status();
  }
  if (slot->value.is_drained) {
    is_drained = true;
  } else if (runner.GetVolume().GetDevice().HasReservations() && slot->value.reservation_key != 0) {
    CO_ASSIGN_OR_RETURN(const bool is_fenced, co_await Fence(channel, slot->value.reservation_key));
    is_drained = is_drained || is_fenced;
  }
  CO_ASSIGN_OR_RETURN(const Journal journal,
                      co_await CloseJournal(channel, runner.GetReader(), victim));
  CO_ASSIGN_OR_RETURN(const AreaState area,
                      co_await RecoverArea(runner, index, slot->value, journal, is_drained));
  const uint64_t quarantined_count = area.quarantined_block_count;
  const bool is_free = quarantined_count == 0 && !area.has_damage;
  // A quarantine can have shrunk, if an earlier release was interrupted.
  while (slot && (slot->value.state == SlotState::kRecovering || is_free ||
                  quarantined_count < slot->value.pool_block_count ||
                  area.orphan_count > slot->value.orphan_count ||
                  (is_drained && !slot->value.is_drained))) {
    Slot settled = slot->value;
    if (settled.state == SlotState::kRecovering) {
      settled.closed_journal_usage += journal.usage;
    }
    settled.state = is_free ? SlotState::kFree : SlotState::kQuarantined;
    settled.is_drained = !is_free && (is_drained || settled.is_drained);
    settled.usage = {};
    settled.recoverer = kNoIncarnation;
    settled.pool_block_count = quarantined_count;
    settled.orphan_count = area.orphan_count;
    settled.needs_space = false;
    settled.open_inodes.clear();
    CO_ASSIGN_OR_RETURN(const bool is_settled,
                        co_await ReplaceSlot(channel, index, *slot, settled));
    if (is_settled) {
      CountBranch(is_free ? "recovery.released" : "recovery.quarantined");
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
