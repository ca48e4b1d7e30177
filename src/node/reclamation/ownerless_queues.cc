#include "node/reclamation/ownerless_queues.h"

#include "base/coverage.h"

namespace diskbound {

Task<> OwnerlessQueues::CollectOrphans(std::vector<QueuedOrphan>& orphans, bool retries_damage) {
  for (const SlotIndex index : membership_.GetTable().GetIndexes()) {
    const Slot& slot = membership_.GetTable()[index].value;
    const bool is_ownerless = slot.state != SlotState::kLive &&
                              slot.state != SlotState::kRecovering &&
                              index != membership_.GetSlotIndex();
    // `orphan_count` omits damaged records, and the node that found those may have left. So a used
    // slot is read once, and a quarantined one, which no mount acquires, periodically.
    const bool is_unverified =
        slot.state == SlotState::kQuarantined ||
        (slot.incarnation != kNoIncarnation && !scanned_slots_.contains(index));
    const bool may_have_damage =
        damaged_slots_.contains(index) || (is_unverified && membership_.IsResponsibleFor(index));
    const bool needs_read = (slot.orphan_count > 0 && membership_.IsResponsibleFor(index)) ||
                            (retries_damage && may_have_damage);
    if (is_ownerless && needs_read && !queues_.contains(index)) {
      // The next call repeats a read that has failed.
      std::ignore = co_await CollectQueue(index, orphans);
    }
  }
}

Task<Status> OwnerlessQueues::CollectQueue(SlotIndex index, std::vector<QueuedOrphan>& orphans) {
  const SlotEntry slot = membership_.GetTable()[index];
  CO_ASSIGN_OR_RETURN(const OrphanQueueContents contents, co_await ScanOrphanQueue(runner_, index));
  CO_ASSIGN_OR_RETURN(const bool has_pinned_orphans, co_await pinner_.AdoptLists(index));
  scanned_slots_.insert(index);
  if (!contents.damaged_records.empty()) {
    damaged_slots_.insert(index);
  }
  // Nodes that pin read the queue only if the slot's `orphan_count` is positive, so that is set
  // before the grace period starts.
  if (const size_t count = contents.orphans.size() + (has_pinned_orphans ? 1 : 0);
      count != slot.value.orphan_count) {
    Slot updated = slot.value;
    updated.orphan_count = count;
    const bool was_counted = slot.value.orphan_count > 0;
    SlotEntry current = slot;
    const Result<bool> is_replaced =
        co_await ReplaceSlot(runner_.GetChannel(), index, current, std::move(updated));
    if (!was_counted && (!is_replaced.value_or(false) || current.is_backup != slot.is_backup)) {
      co_return Status();
    }
  }
  if (contents.damaged_records.empty()) {
    damaged_slots_.erase(index);
  }
  if (!contents.orphans.empty()) {
    CountBranch("reclaimer.ownerless_queue_collected");
    queues_[index] = {slot.value.incarnation, contents.orphans.size()};
    orphans.insert(orphans.end(), contents.orphans.begin(), contents.orphans.end());
  }
  co_return Status();
}

Task<> OwnerlessQueues::PublishDamagedCounts(std::vector<QueuedOrphan> damaged) {
  for (const auto& [index, queue] : std::map(queues_)) {
    SlotEntry current = membership_.GetTable()[index];
    Slot updated = current.value;
    updated.open_orphan_count = std::ranges::count(damaged, index, &QueuedOrphan::slot);
    if (updated.incarnation == queue.last_owner &&
        updated.open_orphan_count != current.value.open_orphan_count) {
      // The next call repeats a write that has failed.
      std::ignore = co_await ReplaceSlot(runner_.GetChannel(), index, current, std::move(updated));
    }
  }
}

void OwnerlessQueues::UntrackOrphan(SlotIndex slot) {
  size_t& orphan_count = queues_.at(slot).orphan_count;
  CHECK(orphan_count > 0);
  if (--orphan_count == 0) {
    queues_.erase(slot);
  }
}

}  // namespace diskbound
