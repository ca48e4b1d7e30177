// The per-slot queue that owns inodes between their last unlink and their reclamation.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include "node/space/orphan_scan.h"

namespace diskbound {

// Moves the orphans in the closed `journal` of `owner` to the queue of its slot, exactly once.
Task<Status> AdoptOrphans(TransactionRunner& runner, SlotIndex slot, Incarnation owner,
                          const Journal& journal);

// The owner's side of a queue. New orphans enter the journal's allocation log, and are checkpointed
// into the queue in batches.
class OrphanQueueWriter {
 public:
  // `contents` is what the queue holds. `on_backlog` is called while entries that await a grace
  // period fill more than half of it, or a transaction waits for room in it.
  OrphanQueueWriter(TransactionRunner& runner, SlotIndex slot, OrphanQueueContents contents,
                    std::function<void()> on_backlog);

  // Waits until the allocation log and the queue have room for the orphans of `transaction`.
  Task<Status> PrepareCommit(Transaction& transaction);
  // Empties the allocation log into the queue.
  Task<Status> Checkpoint();
  // Whether every orphan in the allocation log is a copy, which frees no space.
  [[nodiscard]] bool HasOnlyCopiesInLog() const { return !has_unlinked_orphan_; }
  // Runs a transaction that queues the orphans which `take_orphans` removes from their owner, and
  // returns their number. The queue must have room for them.
  using OrphanSource = absl::FunctionRef<Task<Result<std::vector<InodeBlock>>>(Transaction&)>;
  Task<Result<size_t>> Append(OrphanSource take_orphans);
  // Adds the entries of the records that were damaged at first and are readable now.
  Task<Status> RereadDamagedRecords();

  // Between these calls, checkpoints prefer other records than `record`, so that they do not
  // conflict with a release. The first waits for a checkpoint that is running.
  Task<> BeginRelease(uint32_t record);
  void EndRelease(uint32_t record) { busy_records_.erase(busy_records_.find(record)); }

  // Returns the entries that have reached the queue since the last call.
  std::vector<QueuedOrphan> TakeQueued() { return std::exchange(queued_, {}); }
  // Returns the orphans that have been committed since the last call.
  std::vector<InodeBlock> TakeCommitted() { return std::exchange(committed_, {}); }
  // Reports that the grace period of an entry has ended, which makes it eligible for reclamation.
  void MarkEligible() {
    CHECK(eligible_count_ < entries_.size());
    ++eligible_count_;
  }
  // Reports that an eligible entry has left the queue.
  void Remove(const QueuedOrphan& orphan);
  // The orphans in the queue, in the allocation log and in transactions that are committing.
  [[nodiscard]] size_t GetCount() const { return entries_.size(); }
  [[nodiscard]] bool ContainsOrphan(InodeBlock inode) const { return entries_.contains(inode); }
  [[nodiscard]] OrphanAppends GetAppends() const { return appends_; }
  // Reports that the heartbeat with this Slot::heartbeat_count has been written.
  void SetReportNumber(uint64_t number) { report_number_ = static_cast<uint32_t>(number); }
  // Describes the orphans of GetCount, apart from the `excluded` ones.
  [[nodiscard]] PendingFrees SumPendingFrees(
      const absl::flat_hash_set<BlockNumber>& excluded) const;

 private:
  [[nodiscard]] size_t GetAllocationLogCount() const;
  Task<> CheckpointInBackground();
  // The step of Checkpoint and Append that requires `mutex_`.
  Task<Result<size_t>> AppendAndTrack(OrphanSource take_orphans);
  // The queue record that the next checkpoint tries first.
  [[nodiscard]] uint32_t GetCursor() const;
  void TrackEntry(const QueuedOrphan& orphan);
  void AddEntries(Transaction& transaction);
  // A block can have two entries if its first orphan has been freed. The earlier comes first.
  void EraseEntry(InodeBlock inode, bool is_last);

  TransactionRunner& runner_;
  const SlotIndex slot_;
  std::function<void()> on_backlog_;
  // The queue's capacity bounds these three.
  std::vector<QueuedOrphan> queued_;
  std::vector<InodeBlock> committed_;
  absl::btree_multimap<InodeBlock, PendingFrees> entries_;
  // The record and the inode of each entry, from its checkpoint to its Remove. A peer may have
  // taken it already, and a new orphan in the same block and record would inherit its grace period.
  absl::btree_multiset<std::pair<uint32_t, InodeBlock>> tracked_entries_;
  // Records whose entries are unknown, and which therefore get no new ones.
  std::set<uint32_t> unread_records_;
  std::multiset<uint32_t> busy_records_;
  size_t eligible_count_ = 0;
  // Orphans of transactions that are committing.
  size_t reserved_count_ = 0;
  // An orphan other than a copy has been committed since the last checkpoint began.
  bool has_unlinked_orphan_ = false;
  uint32_t report_number_ = 0;
  OrphanAppends appends_ = kNoOrphanAppends;
  // Held during a checkpoint.
  Semaphore mutex_;
  // Notified when the allocation log or the queue may have room again.
  WaitQueue room_freed_;
};

}  // namespace diskbound
