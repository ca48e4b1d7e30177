// Records which blocks of the pool each transaction consumes.
#pragma once

#include "node/space/pool_records.h"

namespace diskbound {

// A transaction's consumed runs go to the allocation log, which the commit writes anyway, or to the
// pool records if the log has no room.
class ConsumedRunWriter {
 public:
  // Adds further changes to those that a transaction makes to the pool records.
  using PoolEdit = std::function<void(PoolRecords::Edits&)>;

  ConsumedRunWriter(TransactionRunner& runner, PoolRecords& records)
      : runner_(runner), records_(records) {}

  // Reserves room in the allocation log for the consumed runs of `transaction`, or moves them into
  // the pool records.
  Task<Status> PrepareCommit(Transaction& transaction);
  // Like PrepareCommit, but always writes the pool records. With `may_use_allocation_log`, the runs
  // of damaged records go to the allocation log while that has room.
  Task<Status> ConsumeInRecords(Transaction& transaction, bool may_use_allocation_log,
                                PoolEdit edit_pool = nullptr);

  // Returns once the allocation log has at most `max_count` runs for good.
  Task<Status> LimitRunCount(size_t max_count);

 private:
  Task<Status> Checkpoint();
  [[nodiscard]] bool HasAllocationLogRoom(size_t count) const;
  void ReserveAllocationLogRuns(Transaction& transaction, size_t count);
  // Moves the allocation log's consumed runs into the pool records.
  Task<> CheckpointInBackground();

  TransactionRunner& runner_;
  PoolRecords& records_;
  // Room in the allocation log for the runs of transactions that are committing.
  size_t reserved_run_count_ = 0;
  size_t max_run_count_ = Journal::kMaxConsumedRunCount;
  bool is_checkpointing_ = false;
};

}  // namespace diskbound
