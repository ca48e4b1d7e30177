// The pool records of one slot, which name the blocks that its incarnation may write.
#pragma once

#include "node/space/group_search.h"

namespace diskbound {

// Caches the records, serializes the transactions that write them, and tracks which are damaged
// (journal/damaged-space.md). A group has at most one record. A record still lists a consumed block
// until a checkpoint moves that run out of the journal's allocation log.
class PoolRecords {
 public:
  // The new contents of records, by index.
  using Edits = std::map<size_t, PoolRecord>;

  PoolRecords(TransactionRunner& runner, SlotIndex slot);

  [[nodiscard]] uint64_t GetGroup(size_t index) const { return records_[index].group; }
  [[nodiscard]] const BlockMask& GetBlocks(size_t index) const { return records_[index].blocks; }
  // GetBlocks(index) without the runs in the allocation log.
  [[nodiscard]] BlockMask GetUnconsumedBlocks(size_t index) const;
  [[nodiscard]] uint64_t GetUnconsumedCount() const;
  // The number of runs in all records, or `max_count` if that is smaller.
  [[nodiscard]] uint64_t CountRuns(uint64_t max_count) const;
  // How many more groups can get a record after a checkpoint.
  [[nodiscard]] size_t GetUnusedRecordCount() const;
  // The groups that have a record.
  [[nodiscard]] std::vector<GroupSearch::Candidate> GetGroups() const;
  [[nodiscard]] std::optional<size_t> FindRecord(uint64_t group) const;
  // Returns a record that is empty after `edits`, searching from `first_index`.
  [[nodiscard]] std::optional<size_t> FindUnusedRecord(
      const Edits& edits, const std::vector<GroupSearch::Candidate>& groups,
      size_t first_index) const;

  // Holds `mutex_` for the rest of the attempt, and returns the edits that checkpoint the
  // allocation log.
  Task<Edits> BeginEdits(Transaction& transaction);
  // Returns the entry of `edits` for the record at `index`, adding it if needed.
  PoolRecord& EditRecord(Edits& edits, size_t index) const;
  void RemoveConsumedRuns(std::span<const BlockRun> runs, Edits& edits) const;
  // `edits` must come from BeginEdits in the same attempt.
  Task<Status> WriteEdits(Transaction& transaction, Edits edits);

  [[nodiscard]] const std::set<size_t>& GetDamagedIndexes() const { return damaged_indexes_; }
  [[nodiscard]] bool IsDamaged(size_t index) const { return damaged_indexes_.contains(index); }
  [[nodiscard]] bool IsInDamagedRecord(const BlockRun& run) const;
  // Call after a transaction has failed with damage. Probes the records that it may have written,
  // and stops using the damaged ones. Returns whether another attempt may succeed.
  Task<bool> ExcludeDamagedRecords();
  Task<> RestoreRepairedRecords();
  // Probes the bitmap record of `group`.
  Task<bool> IsGroupDamaged(uint64_t group);

 private:
  Task<> ProbePoolRecord(size_t index);

  TransactionRunner& runner_;
  const Superblock& superblock_;
  const SlotIndex slot_;
  // The committed values, apart from PoolRecord::owner.
  std::vector<PoolRecord> records_;
  // For each record, whether the last transaction that wrote it has not committed.
  std::vector<bool> is_suspect_;
  // The records that are not written any more. Their consumed runs stay in the allocation log.
  std::set<size_t> damaged_indexes_;
  // Last in the lock order of commit_request.h.
  Semaphore mutex_;
};

}  // namespace diskbound
