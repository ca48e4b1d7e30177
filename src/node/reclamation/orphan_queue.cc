#include "node/reclamation/orphan_queue.h"

#include <absl/cleanup/cleanup.h>

#include "base/coverage.h"
#include "node/reclamation/orphan_size.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

// A background checkpoint starts when the allocation log has this many orphans.
constexpr size_t kCheckpointThreshold = Journal::kMaxOrphanCount * 2 / 3;

// Whether the record with this index must not get this orphan.
using RecordExclusion = absl::FunctionRef<bool(uint32_t, InodeBlock)>;

// Fills the queue's records in order from the one at `cursor`. The owner of a slot keeps room for
// its whole allocation log, unless records are damaged.
Task<Result<std::vector<QueuedOrphan>>> AppendOrphans(const Superblock& superblock,
                                                      Transaction& transaction, SlotIndex slot,
                                                      uint32_t cursor,
                                                      std::vector<InodeBlock> orphans,
                                                      RecordExclusion is_excluded) {
  std::vector<QueuedOrphan> queued;
  for (uint32_t step = 0; !orphans.empty(); ++step) {
    const uint32_t record = (cursor + step) % superblock.orphan_record_count;
    const RecordAddress address = superblock.GetOrphanQueueAddress(slot, record);
    if (step == superblock.orphan_record_count) {
      co_return MakeError(ErrorKind::kCorruption, "the orphan queue of slot {} is full", slot);
    }
    const auto is_allowed = [&](InodeBlock orphan) { return !is_excluded(record, orphan); };
    if (std::ranges::none_of(orphans, is_allowed)) {
      continue;
    }
    const Result<RecordVersionPointer> loaded =
        co_await transaction.Load(address, transaction.AllowsCachedRecords());
    if (IsDamage(loaded)) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer version, loaded);
    Result<OrphanQueue> queue = version->Decode<OrphanQueue>();
    if (!queue || queue->inodes.size() >= OrphanQueue::kCapacity) {
      continue;
    }
    for (const InodeBlock orphan : std::exchange(orphans, {})) {
      if (queue->inodes.size() < OrphanQueue::kCapacity && is_allowed(orphan)) {
        queued.push_back({slot, record, queue->inodes.emplace_back(orphan)});
      } else {
        orphans.push_back(orphan);
      }
    }
    transaction.Write(address, *queue);
  }
  co_return queued;
}

// Returns how many entries `transaction` removes from the queue of `slot`.
int64_t CountDequeuedOrphans(const Superblock& superblock, const Transaction& transaction,
                             SlotIndex slot) {
  const SectorNumber first_sector = superblock.GetOrphanQueueAddress(slot, 0).sector;
  int64_t count = 0;
  transaction.VisitRecords([&](const RecordChange& change) {
    const SectorNumber sector = change.original->address.sector;
    if (change.changed && sector >= first_sector &&
        sector < first_sector + superblock.orphan_record_count) {
      count += std::ssize(DecodeBody<OrphanQueue>(change.GetOldBody()).value().inodes) -
               std::ssize(DecodeBody<OrphanQueue>(change.GetNewBody()).value().inodes);
    }
  });
  return count;
}

// Returns PendingFrees::block_count for one `orphan` of `transaction`.
uint32_t EstimateFreedBlocks(const Transaction& transaction, InodeBlock orphan) {
  std::optional<Inode> inode;
  transaction.VisitRecords([&](const RecordChange& change) {
    if (change.changed && change.original->address.sector == GetFirstSector(orphan.block)) {
      inode = DecodeBody<Inode>(change.GetNewBody());
    }
  });
  if (!inode || inode->is_removed_tree || inode->is_retention_node) {
    return 0;
  }
  const bool has_tree_nodes = std::ranges::any_of(inode->extents, &Extent::height);
  const uint64_t count = GetOrphanBlockCount(*inode, UINT32_MAX) * (has_tree_nodes ? 2 : 1) +
                         ListAttachments(*inode).size();
  return count > UINT32_MAX ? 0 : count;
}

// Runs a transaction that appends the orphans which `take_orphans` removes from their owner. If the
// device refuses it, it is repeated without each of the records that it used in turn.
Task<Result<std::vector<QueuedOrphan>>> RunAppend(
    TransactionRunner& runner, SlotIndex slot, uint32_t cursor, RecordExclusion is_excluded,
    absl::FunctionRef<Task<Result<std::vector<InodeBlock>>>(Transaction&)> take_orphans) {
  std::vector<QueuedOrphan> queued;
  std::optional<uint32_t> suspect_record;
  const auto is_skipped = [&](uint32_t record, InodeBlock orphan) {
    return record == suspect_record || is_excluded(record, orphan);
  };
  const auto append = [&](Transaction& transaction) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const std::vector<InodeBlock> orphans, co_await take_orphans(transaction));
    CO_ASSIGN_OR_RETURN(
        queued, co_await AppendOrphans(runner.GetVolume().GetSuperblock(), transaction, slot,
                                       cursor, orphans, is_skipped));
    co_return Status();
  };
  Status status = co_await runner.Run(append);
  std::set<uint32_t> used_records;
  for (const QueuedOrphan& orphan : queued) {
    used_records.insert(orphan.record);
  }
  for (const uint32_t record : used_records) {
    if (IsDamage(status)) {
      CountBranch("orphans.queue_record_skipped");
      suspect_record = record;
      status = co_await runner.Run(append);
    }
  }
  CO_RETURN_IF_ERROR(status);
  co_return queued;
}

}  // namespace

Task<Status> AdoptOrphans(TransactionRunner& runner, SlotIndex slot, Incarnation owner,
                          const Journal& journal) {
  if (journal.orphans.empty()) {
    co_return Status();
  }
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  const RecordAddress address = superblock.GetAdoptionMarkerAddress(slot);
  const auto take_orphans = [&](Transaction& transaction) -> Task<Result<std::vector<InodeBlock>>> {
    CO_ASSIGN_OR_RETURN(const AdoptionMarker marker,
                        co_await transaction.Read<AdoptionMarker>(address));
    if (marker.incarnation >= owner) {
      CountBranch("recovery.orphans_already_adopted");
      co_return std::vector<InodeBlock>();
    }
    CountBranch("recovery.orphans_adopted");
    transaction.Write(address, AdoptionMarker{owner});
    co_return journal.orphans;
  };
  const auto is_excluded = [](uint32_t /*record*/, const auto& /*orphans*/) { return false; };
  CO_RETURN_IF_ERROR(co_await RunAppend(
      runner, slot, owner.GetValue() % superblock.orphan_record_count, is_excluded, take_orphans));
  co_return Status();
}

OrphanQueueWriter::OrphanQueueWriter(TransactionRunner& runner, SlotIndex slot,
                                     OrphanQueueContents contents, std::function<void()> on_backlog)
    : runner_(runner),
      slot_(slot),
      on_backlog_(std::move(on_backlog)),
      unread_records_(std::move(contents.damaged_records)),
      mutex_(runner.GetVolume().GetRuntime(), 1),
      room_freed_(runner.GetVolume().GetRuntime()) {
  for (const QueuedOrphan& orphan : contents.orphans) {
    TrackEntry(orphan);
    entries_.emplace(orphan.inode, PendingFrees());
  }
}

Task<Status> OrphanQueueWriter::RereadDamagedRecords() {
  if (unread_records_.empty()) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const OrphanQueueContents contents, co_await ScanOrphanQueue(runner_, slot_));
  for (const QueuedOrphan& orphan : contents.orphans) {
    if (unread_records_.contains(orphan.record)) {
      TrackEntry(orphan);
      entries_.emplace(orphan.inode, PendingFrees());
    }
  }
  std::erase_if(unread_records_,
                [&](uint32_t record) { return !contents.damaged_records.contains(record); });
  co_return Status();
}

Task<> OrphanQueueWriter::BeginRelease(uint32_t record) {
  busy_records_.insert(record);
  if (record == GetCursor()) {
    co_await mutex_.Acquire();
  }
}

uint32_t OrphanQueueWriter::GetCursor() const {
  return appends_.position % runner_.GetVolume().GetSuperblock().orphan_record_count;
}

void OrphanQueueWriter::TrackEntry(const QueuedOrphan& orphan) {
  queued_.push_back(orphan);
  tracked_entries_.emplace(orphan.record, orphan.inode);
}

void OrphanQueueWriter::Remove(const QueuedOrphan& orphan) {
  CHECK(eligible_count_ > 0);
  --eligible_count_;
  const auto tracked = tracked_entries_.find({orphan.record, orphan.inode});
  CHECK(tracked != tracked_entries_.end());
  tracked_entries_.erase(tracked);
  EraseEntry(orphan.inode, /*is_last=*/false);
  room_freed_.NotifyAll();
}

void OrphanQueueWriter::AddEntries(Transaction& transaction) {
  for (const InodeBlock orphan : transaction.GetAllocationLog().orphans) {
    entries_.emplace(orphan,
                     PendingFrees{EstimateFreedBlocks(transaction, orphan), report_number_});
  }
}

void OrphanQueueWriter::EraseEntry(InodeBlock inode, bool is_last) {
  const auto [begin, end] = entries_.equal_range(inode);
  CHECK(begin != end);
  entries_.erase(is_last ? std::prev(end) : begin);
}

PendingFrees OrphanQueueWriter::SumPendingFrees(
    const absl::flat_hash_set<BlockNumber>& excluded) const {
  uint64_t block_count = 0;
  uint32_t max_age = 0;
  for (const auto& [inode, frees] : entries_) {
    if (excluded.contains(inode.block)) {
      continue;
    }
    block_count += frees.block_count;
    if (frees.block_count == 0 || block_count > UINT32_MAX) {
      return {};
    }
    max_age = std::max(max_age, report_number_ - frees.report_number);
  }
  return {static_cast<uint32_t>(block_count), report_number_ - max_age};
}

size_t OrphanQueueWriter::GetAllocationLogCount() const {
  return runner_.GetJournal().GetJournal().orphans.size();
}

Task<Status> OrphanQueueWriter::PrepareCommit(Transaction& transaction) {
  const size_t count = transaction.GetAllocationLog().orphans.size();
  if (count == 0) {
    co_return Status();
  }
  if (count > Journal::kMaxOrphanCount) {
    co_return MakeError(E2BIG, "a transaction has {} orphans", count);
  }
  const Superblock& superblock = runner_.GetVolume().GetSuperblock();
  const size_t capacity = superblock.orphan_record_count * OrphanQueue::kCapacity;
  // A transaction that shortens the queue never waits for room in it.
  const int64_t added_count =
      static_cast<int64_t>(count) - CountDequeuedOrphans(superblock, transaction, slot_);
  for (Backoff backoff(runner_.GetVolume());;) {
    const bool is_queue_full = added_count > 0 && GetCount() + added_count > capacity;
    if (is_queue_full || GetCount() - eligible_count_ > capacity / 2) {
      on_backlog_();
    }
    if (!is_queue_full &&
        GetAllocationLogCount() + reserved_count_ + count <= Journal::kMaxOrphanCount) {
      break;
    }
    CountBranch(is_queue_full ? "orphans.queue_full" : "orphans.allocation_log_full");
    if (GetAllocationLogCount() > 0 && mutex_.IsAvailable()) {
      // After damage the intact records may be full, and reclamation makes room in them.
      if (const Status status = co_await Checkpoint(); !IsDamage(status)) {
        CO_RETURN_IF_ERROR(status);
      } else {
        CO_RETURN_IF_ERROR(co_await backoff.Wait());
      }
    } else if (runner_.GetChannel().IsRevoked()) {
      co_return MakeError(ErrorKind::kRevoked);
    } else if (backoff.GetElapsedTime() < superblock.lease_period) {
      co_await room_freed_.WaitFor(superblock.GetHeartbeatInterval());
    } else {
      CO_RETURN_IF_ERROR(co_await backoff.Wait());
    }
  }
  reserved_count_ += count;
  // The reclaimer can free an orphan between the commit and the end of the attempt.
  const std::vector<InodeBlock>& orphans = transaction.GetAllocationLog().orphans;
  AddEntries(transaction);
  const bool has_only_copies = transaction.GetAllocationLog().copy_count == count;
  transaction.OnEnd([this, orphans, has_only_copies](Transaction::AttemptResult result) {
    CHECK(reserved_count_ >= orphans.size());
    reserved_count_ -= orphans.size();
    room_freed_.NotifyAll();
    if (result == Transaction::AttemptResult::kCommitted) {
      has_unlinked_orphan_ |= !has_only_copies;
      committed_.insert(committed_.end(), orphans.begin(), orphans.end());
    } else {
      for (const InodeBlock orphan : orphans) {
        EraseEntry(orphan, /*is_last=*/true);
      }
    }
    if (GetAllocationLogCount() >= kCheckpointThreshold && mutex_.IsAvailable()) {
      runner_.GetChannel().GetTasks().Spawn(CheckpointInBackground());
    }
  });
  co_return Status();
}

Task<> OrphanQueueWriter::CheckpointInBackground() {
  // A transaction that finds the allocation log full checkpoints it too, and reports the error.
  if (mutex_.IsAvailable()) {
    std::ignore = co_await Checkpoint();
  }
}

Task<Status> OrphanQueueWriter::Checkpoint() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (GetAllocationLogCount() == 0) {
    co_return Status();
  }
  const absl::Cleanup notify_waiters = [&] { room_freed_.NotifyAll(); };
  const auto take_orphans = [&](Transaction& transaction) -> Task<Result<std::vector<InodeBlock>>> {
    // Otherwise group commit would delay the checkpoint for unlinks that are waiting for it.
    if (GetAllocationLogCount() + reserved_count_ >= kCheckpointThreshold) {
      transaction.SetUrgent();
    }
    co_return transaction.GetAllocationLog().checkpointed_orphans =
        runner_.GetJournal().GetJournal().orphans;
  };
  const bool had_unlinked_orphan = std::exchange(has_unlinked_orphan_, false);
  const Result<size_t> count = co_await AppendAndTrack(take_orphans);
  has_unlinked_orphan_ |= had_unlinked_orphan && !count;
  CO_RETURN_IF_ERROR(count);
  CHECK(*count > 0);
  co_return Status();
}

Task<Result<size_t>> OrphanQueueWriter::Append(OrphanSource take_orphans) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  const absl::Cleanup notify_waiters = [&] { room_freed_.NotifyAll(); };
  const auto take_and_count =
      [&](Transaction& transaction) -> Task<Result<std::vector<InodeBlock>>> {
    CO_ASSIGN_OR_RETURN(const std::vector<InodeBlock> taken, co_await take_orphans(transaction));
    for (const InodeBlock orphan : taken) {
      entries_.emplace(orphan, PendingFrees());
    }
    transaction.OnEnd([this, taken](Transaction::AttemptResult result) {
      if (result != Transaction::AttemptResult::kCommitted) {
        for (const InodeBlock orphan : taken) {
          EraseEntry(orphan, /*is_last=*/true);
        }
      }
    });
    co_return taken;
  };
  co_return co_await AppendAndTrack(take_and_count);
}

Task<Result<size_t>> OrphanQueueWriter::AppendAndTrack(OrphanSource take_orphans) {
  const auto is_excluded = [&](uint32_t record, InodeBlock orphan) {
    return unread_records_.contains(record) || tracked_entries_.contains({record, orphan});
  };
  const uint32_t record_count = runner_.GetVolume().GetSuperblock().orphan_record_count;
  appends_.position += busy_records_.contains(GetCursor()) ? 1 : 0;
  const uint32_t cursor = GetCursor();
  ++appends_.number;
  const Result<std::vector<QueuedOrphan>> result =
      co_await RunAppend(runner_, slot_, cursor, is_excluded, take_orphans);
  ++appends_.number;
  // After an error, any record may have been changed.
  if (!result) {
    appends_.position += record_count;
  } else if (!result->empty()) {
    appends_.position += (result->back().record + record_count - cursor) % record_count;
  }
  CO_ASSIGN_OR_RETURN(const std::vector<QueuedOrphan> queued, result);
  std::ranges::for_each(queued, std::bind_front(&OrphanQueueWriter::TrackEntry, this));
  co_return queued.size();
}

}  // namespace diskbound
