#include "allocator/orphan_queue.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/coverage.h"
#include "volume/backoff.h"

namespace diskbound {
namespace {

// A background fold starts when the ledger has this many orphans.
constexpr size_t kFoldThreshold = Journal::kMaxOrphanCount * 2 / 3;

// Fills the queue's records in order from the one at `cursor`. The owner of a slot keeps room for
// its whole ledger.
Task<Result<std::vector<QueuedOrphan>>> AppendOrphans(const Superblock& superblock,
                                                      Transaction& transaction, uint32_t slot,
                                                      uint32_t cursor,
                                                      const std::vector<InodeBlock>& orphans) {
  std::vector<QueuedOrphan> queued;
  for (uint32_t step = 0; queued.size() < orphans.size(); ++step) {
    const uint32_t record = (cursor + step) % superblock.orphan_record_count;
    const RecordAddress address = superblock.GetOrphanQueueAddress(slot, record);
    if (step == superblock.orphan_record_count) {
      co_return MakeError(ErrorKind::kCorruption, "the orphan queue of slot {} is full", slot);
    }
    CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                        co_await transaction.Load(address, transaction.AllowsGuesses()));
    Result<OrphanQueue> queue = snapshot->Decode<OrphanQueue>();
    if (!queue || queue->inodes.size() >= OrphanQueue::kCapacity) {
      continue;
    }
    while (queue->inodes.size() < OrphanQueue::kCapacity && queued.size() < orphans.size()) {
      queued.push_back({slot, record, queue->inodes.emplace_back(orphans[queued.size()])});
    }
    transaction.Write(address, *queue);
  }
  co_return queued;
}

}  // namespace

Task<Result<std::vector<QueuedOrphan>>> ReadOrphanQueue(TransactionRunner& runner, uint32_t slot) {
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  CO_ASSIGN_OR_RETURN(
      const std::vector<SnapshotPointer> snapshots,
      co_await runner.GetReader().ReadRange(superblock.GetOrphanQueueAddress(slot, 0),
                                            superblock.orphan_record_count));
  std::vector<QueuedOrphan> orphans;
  for (uint32_t record = 0; record < snapshots.size(); ++record) {
    const OrphanQueue queue = snapshots[record]->Decode<OrphanQueue>().value_or(OrphanQueue());
    for (const InodeBlock& inode : queue.inodes) {
      orphans.push_back({slot, record, inode});
    }
  }
  co_return orphans;
}

Task<Status> AdoptOrphans(TransactionRunner& runner, uint32_t slot, Incarnation owner,
                          const Journal& journal) {
  if (journal.orphans.empty()) {
    co_return Status();
  }
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  const RecordAddress address = superblock.GetAdoptionMarkerAddress(slot);
  co_return co_await runner.Run([&](Transaction& transaction) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const AdoptionMarker marker,
                        co_await transaction.Read<AdoptionMarker>(address));
    if (marker.incarnation >= owner) {
      CountBranch("recovery.orphans_already_adopted");
      co_return Status();
    }
    CountBranch("recovery.orphans_adopted");
    transaction.Write(address, AdoptionMarker{owner});
    CO_RETURN_IF_ERROR(co_await AppendOrphans(
        superblock, transaction, slot, owner % superblock.orphan_record_count, journal.orphans));
    co_return Status();
  });
}

OrphanQueueWriter::OrphanQueueWriter(TransactionRunner& runner, uint32_t slot,
                                     std::vector<QueuedOrphan> queued,
                                     std::function<void()> on_backlog)
    : runner_(runner),
      slot_(slot),
      on_backlog_(std::move(on_backlog)),
      queued_(std::move(queued)),
      count_(queued_.size()),
      mutex_(runner.GetVolume().GetRuntime(), 1),
      room_freed_(runner.GetVolume().GetRuntime()) {}

std::vector<QueuedOrphan> OrphanQueueWriter::TakeQueued() {
  // Later orphans go to another record, so that their folds do not collide with this reclamation.
  cursor_ += queued_.empty() ? 0 : 1;
  return std::exchange(queued_, {});
}

size_t OrphanQueueWriter::GetLedgerCount() const {
  return runner_.GetJournal().GetJournal().orphans.size();
}

Task<Status> OrphanQueueWriter::PrepareCommit(Transaction& transaction) {
  const size_t count = transaction.GetLedger().orphans.size();
  if (count == 0) {
    co_return Status();
  }
  const Superblock& superblock = runner_.GetVolume().GetSuperblock();
  const size_t capacity = superblock.orphan_record_count * OrphanQueue::kCapacity;
  for (Backoff backoff(runner_.GetVolume());;) {
    if (count_ - eligible_count_ > capacity / 2) {
      on_backlog_();
    }
    const bool is_queue_full = count_ + reserved_count_ + count > capacity;
    if (!is_queue_full && GetLedgerCount() + reserved_count_ + count <= Journal::kMaxOrphanCount) {
      break;
    }
    CountBranch(is_queue_full ? "orphans.queue_full" : "orphans.ledger_full");
    if (GetLedgerCount() > 0 && mutex_.IsAvailable()) {
      CO_RETURN_IF_ERROR(co_await Fold());
    } else if (runner_.GetChannel().IsRevoked()) {
      co_return MakeError(ErrorKind::kRevoked);
    } else if (backoff.GetElapsedTime() < superblock.lease_period) {
      co_await room_freed_.WaitFor(superblock.GetHeartbeatInterval());
    } else {
      CO_RETURN_IF_ERROR(co_await backoff.Wait());
    }
  }
  reserved_count_ += count;
  transaction.OnEnd([this, orphans = transaction.GetLedger().orphans](Transaction::Ending ending) {
    reserved_count_ -= orphans.size();
    room_freed_.NotifyAll();
    if (ending == Transaction::Ending::kCommitted) {
      count_ += orphans.size();
      committed_.insert(committed_.end(), orphans.begin(), orphans.end());
    }
    if (GetLedgerCount() >= kFoldThreshold && mutex_.IsAvailable()) {
      runner_.GetChannel().GetTasks().Spawn(FoldInBackground());
    }
  });
  co_return Status();
}

Task<> OrphanQueueWriter::FoldInBackground() {
  // A transaction that finds the ledger full folds it too, and reports the error.
  if (mutex_.IsAvailable()) {
    std::ignore = co_await Fold();
  }
}

Task<Status> OrphanQueueWriter::Fold() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (GetLedgerCount() == 0) {
    co_return Status();
  }
  const absl::Cleanup notify_waiters = [&] { room_freed_.NotifyAll(); };
  std::vector<QueuedOrphan> queued;
  CO_RETURN_IF_ERROR(co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    // Otherwise group commit would delay the fold for unlinks that are waiting for it.
    if (GetLedgerCount() + reserved_count_ >= kFoldThreshold) {
      transaction.SetUrgent();
    }
    const std::vector<InodeBlock>& orphans = transaction.GetLedger().folded_orphans =
        runner_.GetJournal().GetJournal().orphans;
    CO_ASSIGN_OR_RETURN(queued, co_await AppendOrphans(runner_.GetVolume().GetSuperblock(),
                                                       transaction, slot_, cursor_, orphans));
    co_return Status();
  }));
  cursor_ = queued.back().record;
  queued_.insert(queued_.end(), queued.begin(), queued.end());
  co_return Status();
}

}  // namespace diskbound
