#include "protocol/fencing.h"

#include "base/coverage.h"
#include "format/slot_state.h"

namespace diskbound {
namespace {

// Returns whether the commands of the owner of `slot` are known to have ended.
Task<Result<bool>> EndCommands(const FencingAccess& access, const Slot& slot) {
  if (slot.is_quiescent || !access.has_reservations || slot.reservation_key == 0) {
    co_return slot.is_quiescent;
  }
  if (access.was_host_reset && slot.state == SlotState::kQuarantined) {
    co_return true;
  }
  bool is_quiescent = true;
  for (const uint64_t key : ListReservationKeys(slot)) {
    const Status status = co_await access.preempt(key);
    if (HasErrorKind(status, ErrorKind::kKeyAlreadyRemoved)) {
      // Only the host that removed the key knows when its preemption has completed.
      CountBranch("recovery.key_already_removed");
      is_quiescent = false;
    } else {
      CO_RETURN_IF_ERROR(status);
    }
  }
  co_return is_quiescent;
}

// The journal is the only sector that every recovery must be able to write.
Task<Status> AnnounceTakeover(RecordAccess<Journal>& access) {
  for (bool is_announced = false; !is_announced;) {
    CO_ASSIGN_OR_RETURN(Journal journal, co_await access.Read());
    if (IsTakeoverAnnounced(journal)) {
      break;
    }
    journal.abort_horizon = UINT64_MAX;
    CO_ASSIGN_OR_RETURN(is_announced, co_await access.Replace(std::move(journal)));
  }
  co_return Status();
}

// `slot` has been read after its takeover, so the owner's last read lease has already begun.
Task<Status> WaitOutCaches(const FencingAccess& access, const Slot& slot) {
  if (slot.state != SlotState::kRecovering) {
    co_return Status();
  }
  if (access.may_have_pages != nullptr) {
    CO_RETURN_IF_ERROR(co_await AnnounceTakeover(access.journal));
  }
  const Instant start = access.runtime.Now();
  Instant end = start;
  if (slot.may_have_read_lease) {
    CountBranch("recovery.read_lease_awaited");
    end = start + access.superblock.GetTiming().read_lease_wait_time;
  }
  const Instant read_lease_end = end;
  if (access.may_have_pages) {
    if (co_await access.may_have_pages(slot)) {
      end = start + access.superblock.GetTiming().takeover_delay;
    }
  }
  bool has_recoverer = slot.recoverer != kNoIncarnation;
  while (access.runtime.Now() < end) {
    // An owner that is running closes its own journal sooner.
    CO_ASSIGN_OR_RETURN(const Journal journal, co_await access.journal.Read());
    if (journal.is_closed) {
      break;
    }
    // A failure detector may have counted missed heartbeats before the eviction.
    if (!has_recoverer && end > read_lease_end) {
      const Result<Slot> current = co_await access.slot.Read();
      has_recoverer = current && GetSlotProgress(*current) == GetSlotProgress(slot) &&
                      current->recoverer != kNoIncarnation;
      if (has_recoverer) {
        const bool may_have_pages = co_await access.may_have_pages(*current);
        end = may_have_pages ? end : read_lease_end;
        continue;
      }
    }
    co_await access.runtime.Sleep(access.superblock.GetTiming().reread_interval);
  }
  co_return Status();
}

Task<Result<Journal>> WaitAndCloseJournal(const FencingAccess& access, const Slot& slot,
                                          bool is_preempted) {
  CO_RETURN_IF_ERROR(co_await WaitOutCaches(access, slot));
  if (!is_preempted && slot.state == SlotState::kRecovering && access.end_accepted_commands) {
    CO_RETURN_IF_ERROR(co_await access.end_accepted_commands(slot));
  }
  co_return co_await CloseJournal(access.journal);
}

Task<Status> RecordQuiescence(RecordAccess<Slot>& access, Incarnation victim) {
  for (;;) {
    CO_ASSIGN_OR_RETURN(Slot slot, co_await access.Read());
    const bool is_in_recovery = slot.incarnation == victim && slot.state == SlotState::kRecovering;
    if (!is_in_recovery || std::exchange(slot.is_quiescent, true)) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(co_await access.Replace(std::move(slot)));
  }
}

}  // namespace

Task<Result<std::optional<Slot>>> EndLease(RecordAccess<Slot>& access, Incarnation victim,
                                           bool has_stopped) {
  for (;;) {
    CO_ASSIGN_OR_RETURN(Slot slot, co_await access.Read());
    if (slot.incarnation != victim || slot.state == SlotState::kFree) {
      co_return std::nullopt;
    }
    if (slot.state != SlotState::kLive) {
      co_return slot;
    }
    slot.may_have_read_lease = slot.may_have_read_lease && !has_stopped;
    CO_RETURN_IF_ERROR(
        co_await access.Replace(MakeRecoveringSlot(std::move(slot), kNoIncarnation)));
  }
}

Task<Result<Journal>> CloseJournal(RecordAccess<Journal>& access) {
  for (;;) {
    CO_ASSIGN_OR_RETURN(Journal journal, co_await access.Read());
    if (journal.is_closed) {
      co_return journal;
    }
    journal.is_closed = true;
    CO_RETURN_IF_ERROR(co_await access.Replace(std::move(journal)));
  }
}

Task<Result<std::optional<FencedIncarnation>>> FenceIncarnation(const FencingAccess& access,
                                                                Incarnation victim) {
  // The slot changes first: a node that resumes must not renew its lease over a closed journal.
  CO_ASSIGN_OR_RETURN(const std::optional<Slot> slot, co_await EndLease(access.slot, victim));
  if (!slot) {
    co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(const bool is_preempted, co_await EndCommands(access, *slot));
  const bool is_quiescent = is_preempted || access.is_drained;
  Result<Journal> journal = co_await WaitAndCloseJournal(access, *slot, is_preempted);
  if (IsDamage(journal) && is_quiescent) {
    // The slot stays in recovery. Cuts could not seal its journal either, and now need not.
    CountBranch("recovery.quiescent_without_journal");
    std::ignore = co_await RecordQuiescence(access.slot, victim);
  }
  CO_RETURN_IF_ERROR(journal);
  co_return FencedIncarnation{.journal = std::move(*journal), .is_quiescent = is_quiescent};
}

}  // namespace diskbound
