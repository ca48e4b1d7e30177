// The pool records of one slot, which name the blocks that its incarnation may write.
#pragma once

#include "node/space/group_search.h"

namespace diskbound {

// Caches the records, serializes the transactions that write them, and tracks which are damaged
// (journal/damaged-space.md). A record still lists a consumed block until a checkpoint moves that
// run out of the journal's allocation log.
//
// A group is in one record. Groups with few runs share a record, so that one compare-and-write
// changes them all. Any group can become fragmented, so there are no more groups than records.
class PoolRecords {
 public:
  // The new blocks of groups.
  using Edits = GroupMasks;

  PoolRecords(TransactionRunner& runner, SlotIndex slot);

  [[nodiscard]] BlockMask GetBlocks(uint64_t group) const;
  // GetBlocks(group) without the runs in the allocation log.
  [[nodiscard]] BlockMask GetUnconsumedBlocks(uint64_t group) const;
  [[nodiscard]] uint64_t GetUnconsumedCount() const;
  // The number of runs in all groups, or `max_count` if that is smaller.
  [[nodiscard]] uint64_t CountRuns(uint64_t max_count) const {
    return std::min(run_count_, max_count);
  }
  // How many more groups the pool can hold after a checkpoint, and after `edits`.
  [[nodiscard]] size_t GetUnusedRecordCount() const;
  [[nodiscard]] size_t GetUnusedRecordCount(const Edits& edits) const;
  [[nodiscard]] std::vector<uint64_t> GetGroups() const;

  // Holds `mutex_` for the rest of the attempt, and returns the edits that checkpoint the
  // allocation log.
  Task<Edits> BeginEdits(Transaction& transaction);
  // Returns once the transactions that have called BeginEdits so far have ended.
  Task<> WaitForEdits() { co_await mutex_.Acquire(); }
  // Returns the entry of `edits` for `group`, adding it if needed.
  BlockMask& EditBlocks(Edits& edits, uint64_t group) const;
  void RemoveConsumedRuns(std::span<const BlockRun> runs, Edits& edits) const;
  // `edits` must come from BeginEdits in the same attempt.
  Task<Status> WriteEdits(Transaction& transaction, Edits edits);

  [[nodiscard]] const std::set<size_t>& GetDamagedIndexes() const { return damaged_indexes_; }
  [[nodiscard]] bool IsInDamagedRecord(uint64_t group) const;
  [[nodiscard]] bool IsInDamagedRecord(const BlockRun& run) const {
    return IsInDamagedRecord(superblock_.GetGroup(run.block));
  }
  // Call after a transaction has failed with damage. Probes the records that it may have written,
  // and stops using the damaged ones. Returns whether another attempt may succeed.
  Task<bool> ExcludeDamagedRecords();
  Task<> RestoreRepairedRecords();

 private:
  struct GroupEntry {
    BlockMask blocks;
    size_t record_index = 0;
  };
  // By index.
  using Records = std::map<size_t, PoolRecord>;

  // Returns the new contents of the records that `edits` change.
  Result<Records> PackEdits(Edits edits);
  void ApplyCommit(const Records& records);
  [[nodiscard]] Status CheckUnchanged(size_t index, const PoolRecord& current) const;
  Task<> ProbePoolRecord(size_t index);

  TransactionRunner& runner_;
  const Superblock& superblock_;
  const SlotIndex slot_;
  // The committed values, and two summaries of them.
  std::vector<PoolRecord> records_;
  std::map<uint64_t, GroupEntry> groups_;
  uint64_t run_count_ = 0;
  // For each record, whether the last transaction that wrote it has not committed.
  std::vector<bool> is_suspect_;
  // The records that are not written any more. Their consumed runs stay in the allocation log.
  std::set<size_t> damaged_indexes_;
  // Last in the lock order of commit_request.h.
  Semaphore mutex_;
};

}  // namespace diskbound
