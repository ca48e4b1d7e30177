#include "node/reclamation/orphan_pinner.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/volume/backoff.h"

namespace diskbound {

OrphanPinner::OrphanPinner(TransactionRunner& runner, Membership& membership,
                           OrphanQueueWriter& queue, std::function<bool(InodeBlock)> is_open)
    : runner_(runner),
      superblock_(runner.GetVolume().GetSuperblock()),
      membership_(membership),
      queue_(queue),
      is_open_(std::move(is_open)),
      mutex_(runner.GetVolume().GetRuntime(), 1),
      abandoned_slots_({{membership.GetSlotIndex(), std::nullopt}}) {
  inherited_lists_.set();
}

Task<> OrphanPinner::Run() {
  do {
    co_await EmptyAbandonedLists();
    const bool has_backlog = is_unpinning_;
    // The next heartbeat repeats what has failed.
    std::ignore = co_await UnpinClosedOrphans();
    is_unpinning_ = has_backlog;
  } while (co_await membership_.WaitForHeartbeat());
}

Task<Status> OrphanPinner::PinOpenOrphans() {
  CO_ASSIGN_OR_RETURN(const SlotTable table,
                      co_await ReadSlotTable(runner_.GetVolume(), membership_.GetTable()));
  CO_RETURN_IF_ERROR(co_await PinRanges(QueueChangeTracker(superblock_).SelectRanges(table)));
  co_return Status();
}

// An orphan is in its queue before its grace period starts. So a report of that grace period sees
// the orphan before any reclaimer may free it.
Task<Result<OpenFileReport>> OrphanPinner::PinNewOpenOrphans() {
  CO_ASSIGN_OR_RETURN(const SlotTable table,
                      co_await ReadSlotTable(runner_.GetVolume(), membership_.GetTable()));
  CO_ASSIGN_OR_RETURN(const HeldRecords held_records,
                      co_await PinRanges(changes_.SelectRanges(table)));
  if (held_records.size() >= Slot::kMaxOpenInodeCount) {
    co_return MakeError(ErrorKind::kUnavailable, "cannot pin the open files of {} queue records",
                        held_records.size());
  }
  OpenFileReport report = {.open_inodes = {kPinningMarker}};
  std::set<SlotIndex> held_slots;
  for (const auto& [slot, record] : held_records) {
    CountBranch("orphans.queue_record_held");
    report.open_inodes.push_back(
        MakeHeldQueueMarker(superblock_.GetOrphanQueueAddress(slot, record)));
    held_slots.insert(slot);
  }
  changes_.RecordReport(table, std::move(held_slots));
  co_return report;
}

Task<Result<OrphanPinner::HeldRecords>> OrphanPinner::PinRanges(std::vector<QueueRange> ranges) {
  CountBranch("orphans.queues_scanned");
  std::vector<SlotIndex> slots;
  std::ranges::copy_if(superblock_.GetSlotIndexes(), std::back_inserter(slots),
                       [&](SlotIndex slot) { return ranges[slot.GetValue()].record_count > 0; });
  HeldRecords held_records;
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(slots, 8, [&](SlotIndex slot) {
    return PinQueue(slot, ranges[slot.GetValue()], held_records);
  }));
  co_return held_records;
}

Task<Status> OrphanPinner::PinQueue(SlotIndex slot, QueueRange range,
                                    HeldRecords& all_held_records) {
  CO_ASSIGN_OR_RETURN(OrphanQueueContents contents, co_await ScanOrphanQueue(runner_, slot, range));
  std::map<uint32_t, std::vector<QueuedOrphan>> records;
  for (const QueuedOrphan& orphan : contents.orphans) {
    if (is_open_(orphan.inode)) {
      records[orphan.record].push_back(orphan);
    }
  }
  std::set<uint32_t> held_records = std::move(contents.damaged_records);
  for (const auto& [record, orphans] : records) {
    const std::vector<std::optional<PinOutcome>> outcomes = co_await PinRecord(orphans);
    if (std::ranges::count(outcomes, std::optional<PinOutcome>()) > 0) {
      held_records.insert(record);
    }
  }
  for (const uint32_t record : held_records) {
    all_held_records.emplace_back(slot, record);
  }
  co_return Status();
}

// A list that is being emptied would return its new elements to the queue at once.
RecordAddress OrphanPinner::SelectList() {
  if (borrowed_slot_ && membership_.GetTable()[*borrowed_slot_].value.state != SlotState::kLive) {
    borrowed_slot_.reset();
  }
  if (borrowed_slot_) {
    return GetPinListAddress(superblock_, *borrowed_slot_, list_index_);
  }
  while (inherited_lists_[list_index_] && !inherited_lists_.all()) {
    list_index_ = (list_index_ + 1) % kPinListCount;
  }
  return GetPinListAddress(superblock_, membership_.GetSlotIndex(), list_index_);
}

// Any list protects its elements. If this node ends without unpinning them, they stay until the
// owner of that slot has left too.
void OrphanPinner::BorrowListsOfNextLiveSlot() {
  const SlotTable& table = membership_.GetTable();
  const SlotIndex current = borrowed_slot_.value_or(membership_.GetSlotIndex());
  for (uint32_t offset = 1; offset < table.size(); ++offset) {
    const SlotIndex index((current.GetValue() + offset) % table.size());
    if (table[index].value.state == SlotState::kLive && index != membership_.GetSlotIndex()) {
      borrowed_slot_ = index;
      return;
    }
  }
}

Task<std::vector<std::optional<PinOutcome>>> OrphanPinner::PinRecord(
    std::span<const QueuedOrphan> orphans) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  std::vector<std::optional<PinOutcome>> outcomes;
  for (size_t max_count = orphans.size(); outcomes.size() < orphans.size();) {
    const std::span<const QueuedOrphan> remaining = orphans.subspan(outcomes.size());
    const Result<std::vector<PinOutcome>> step = co_await PinOrphans(
        runner_, SelectList(), remaining.first(std::min(max_count, remaining.size())));
    if (step) {
      for (const PinOutcome outcome : *step) {
        if (outcome == PinOutcome::kPinned) {
          pinned_.push_back(orphans[outcomes.size()].inode);
        }
        outcomes.emplace_back(outcome);
      }
    } else if (IsDamage(step)) {
      // The damage is in the list or in one orphan, so the rest go to another list, one by one.
      list_index_ = (list_index_ + 1) % kPinListCount;
      if (std::exchange(max_count, 1) == 1) {
        outcomes.emplace_back();
      } else if (co_await AreAllPinListsUnreadable(
                     runner_, borrowed_slot_.value_or(membership_.GetSlotIndex()))) {
        BorrowListsOfNextLiveSlot();
      }
    } else {
      outcomes.resize(orphans.size());
    }
  }
  co_return outcomes;
}

Task<Status> OrphanPinner::PinNewInode(Transaction& transaction, BlockNumber block, Inode& inode) {
  const SlotIndex own_slot = membership_.GetSlotIndex();
  // The emptying of an inherited list would unpin the inode.
  for (Backoff backoff(runner_.GetVolume());
       inherited_lists_.all() && !abandoned_slots_.at(own_slot);) {
    CO_RETURN_IF_ERROR(runner_.IsRevoked() ? MakeError(ErrorKind::kRevoked)
                                           : co_await backoff.Wait());
  }
  transaction.Hold(co_await mutex_.Acquire());
  const Status status =
      co_await AddNewInodeToPinList(runner_, transaction, SelectList(), block, inode);
  if (IsDamage(status) && std::cmp_less(transaction.GetAttempt(), 2 * kPinListCount)) {
    list_index_ = (list_index_ + 1) % kPinListCount;
    if (co_await AreAllPinListsUnreadable(runner_, borrowed_slot_.value_or(own_slot))) {
      BorrowListsOfNextLiveSlot();
    }
    co_return MakeError(ErrorKind::kRestart);
  }
  transaction.OnEnd([this, block](Transaction::AttemptResult result) {
    if (result == Transaction::AttemptResult::kCommitted) {
      CountBranch("unnamed.spilled");
      pinned_.push_back({block});
    }
  });
  co_return status;
}

// Without `mutex_`: the transaction may wait for free blocks, and a heartbeat for the mutex.
Task<Status> OrphanPinner::UnpinForLink(Transaction& transaction, BlockNumber block) {
  transaction.OnEnd([this, block](Transaction::AttemptResult result) {
    if (result == Transaction::AttemptResult::kCommitted) {
      std::erase(pinned_, InodeBlock{block});
    }
  });
  return RemoveFromPinList(runner_, transaction, block);
}

Task<Status> OrphanPinner::UnpinClosedOrphans() {
  // Bounds the processor time per heartbeat.
  constexpr size_t kMaxCheckCount = 65536;
  if (pinned_.empty()) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const absl::flat_hash_set<BlockNumber> listed_files,
                      co_await membership_.ReadOpenFiles());
  std::vector<InodeBlock> closed;
  for (size_t count = std::min(pinned_.size(), kMaxCheckCount); count > 0; --count) {
    const InodeBlock inode = pinned_.front();
    pinned_.pop_front();
    // While the queue lists it, the reclaimer could take its new entry for the one whose grace
    // period has ended.
    if (is_open_(inode) || listed_files.contains(inode.block) || queue_.ContainsOrphan(inode)) {
      pinned_.push_back(inode);
    } else {
      closed.push_back(inode);
    }
  }
  is_unpinning_ = is_unpinning_ || !closed.empty();
  // After damage, the inodes of that batch are unpinned one by one.
  size_t single_count = 0;
  for (std::span<const InodeBlock> remaining = closed; !remaining.empty();) {
    const std::span<const InodeBlock> batch =
        remaining.first(single_count > 0 ? 1 : std::min(kMaxUnpinCount, remaining.size()));
    const Status status = co_await UnpinOrphans(runner_, queue_, batch);
    if (!status && !IsDamage(status)) {
      pinned_.insert(pinned_.end(), remaining.begin(), remaining.end());
      co_return status;
    }
    if (!status && batch.size() > 1) {
      single_count = batch.size();
      continue;
    }
    if (!status) {
      pinned_.push_back(batch.front());
    }
    single_count -= std::min<size_t>(single_count, 1);
    remaining = remaining.subspan(batch.size());
  }
  co_return Status();
}

Task<Result<bool>> OrphanPinner::AdoptLists(SlotIndex slot) {
  if (!abandoned_slots_.contains(slot)) {
    CO_ASSIGN_OR_RETURN(const PinListSet lists, co_await FindUsedPinLists(runner_, slot));
    if (lists.none()) {
      co_return false;
    }
  }
  co_return !abandoned_slots_[slot].has_value();
}

Task<> OrphanPinner::EmptyAbandonedLists() {
  const Runtime& runtime = runner_.GetVolume().GetRuntime();
  bool has_backlog = false;
  for (auto entry = abandoned_slots_.begin(); entry != abandoned_slots_.end();) {
    auto& [slot, retry_time] = *entry;
    Result<bool> is_done = false;
    if (!retry_time || runtime.Now() >= *retry_time) {
      is_done = co_await EmptyLists(slot);
      retry_time = IsDamage(is_done)
                       ? std::optional(runtime.Now() + superblock_.GetTiming().damage_retry_delay)
                       : std::nullopt;
      has_backlog = has_backlog || (is_done && !*is_done);
    }
    entry = is_done.value_or(false) ? abandoned_slots_.erase(entry) : std::next(entry);
  }
  is_unpinning_ = has_backlog;
  awaits_reclaimer_ = awaits_reclaimer_ && has_backlog;
}

Task<Result<bool>> OrphanPinner::EmptyLists(SlotIndex slot) {
  CO_ASSIGN_OR_RETURN(PinListSet lists, co_await FindUsedPinLists(runner_, slot));
  if (slot == membership_.GetSlotIndex()) {
    inherited_lists_ &= lists;
    lists = inherited_lists_;
  }
  Result<bool> result = true;
  for (uint32_t index = 0; index < kPinListCount; ++index) {
    Result<bool> is_done = lists[index] ? co_await EmptyList(slot, index) : true;
    if (IsDamage(is_done)) {
      result = std::move(is_done);
    } else if (!is_done.value_or(false)) {
      co_return is_done;
    } else if (slot == membership_.GetSlotIndex()) {
      inherited_lists_.reset(index);
    }
  }
  co_return result;
}

Task<Result<bool>> OrphanPinner::EmptyList(SlotIndex slot, uint32_t index) {
  bool is_done = false;
  bool is_queued = false;
  const auto may_unpin = [&](std::span<const InodeBlock> inodes) -> Task<Result<bool>> {
    is_done = inodes.empty();
    if (!is_done && slot != membership_.GetSlotIndex()) {
      // A new owner of the slot continues the work, and `inodes` may be its unnamed files.
      CO_ASSIGN_OR_RETURN(const SlotEntry entry, co_await ReadSlot(runner_.GetVolume(), slot));
      is_done = IsLive(entry);
    }
    if (is_done) {
      co_return false;
    }
    CountBranch("orphans.abandoned_list_emptied");
    is_unpinning_ = true;
    is_queued =
        std::ranges::any_of(inodes, [&](InodeBlock inode) { return queue_.ContainsOrphan(inode); });
    co_return !is_queued;
  };
  while (!is_done && !is_queued) {
    CO_RETURN_IF_ERROR(co_await UnpinListPrefix(
        runner_, queue_, GetPinListAddress(superblock_, slot, index), may_unpin));
  }
  awaits_reclaimer_ = awaits_reclaimer_ || !is_done;
  co_return is_done;
}

}  // namespace diskbound
