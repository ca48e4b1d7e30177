#include "node/space/consumed_run_writer.h"

#include "base/coverage.h"

namespace diskbound {
namespace {

// A transaction that consumes more runs than this writes the pool records itself.
constexpr size_t kMaxAllocationLogRunCount = Journal::kMaxConsumedRunCount / 2;
// A background checkpoint starts when the allocation log has this many runs.
constexpr size_t kCheckpointRunCount = Journal::kMaxConsumedRunCount * 2 / 3;

}  // namespace

Task<Status> ConsumedRunWriter::PrepareCommit(Transaction& transaction) {
  std::vector<BlockRun> runs;
  for (const BlockRun& run : transaction.GetAllocationLog().consumed_runs) {
    AppendRun(runner_.GetVolume().GetSuperblock(), run, runs);
  }
  const size_t count = runs.size();
  if (count == 0) {
    co_return Status();
  }
  // Each of those edits empties the allocation log.
  if (count <= kMaxAllocationLogRunCount && !HasAllocationLogRoom(count)) {
    co_await records_.WaitForEdits();
  }
  const size_t used_count = runner_.GetJournal().GetJournal().consumed_runs.size();
  transaction.GetAllocationLog().consumed_runs = std::move(runs);
  if (count > kMaxAllocationLogRunCount || !HasAllocationLogRoom(count)) {
    CountBranch("allocator.consumed_in_pool_records");
    co_return co_await ConsumeInRecords(transaction, /*may_use_allocation_log=*/true);
  }
  ReserveAllocationLogRuns(transaction, count);
  if (used_count + Journal::kMaxConsumedRunCount - max_run_count_ >= kCheckpointRunCount &&
      !std::exchange(is_checkpointing_, true)) {
    runner_.GetChannel().GetTasks().Spawn(CheckpointInBackground());
  }
  co_return Status();
}

Task<Status> ConsumedRunWriter::ConsumeInRecords(Transaction& transaction,
                                                 bool may_use_allocation_log, PoolEdit edit_pool) {
  std::vector<BlockRun>& allocation_log_runs = transaction.GetAllocationLog().consumed_runs;
  const std::vector<BlockRun> runs = std::exchange(allocation_log_runs, {});
  PoolRecords::Edits edits = co_await records_.BeginEdits(transaction);
  if (runner_.GetChannel().IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  for (const BlockRun& run : runs) {
    if (records_.IsInDamagedRecord(run) && may_use_allocation_log && HasAllocationLogRoom(1)) {
      allocation_log_runs.push_back(run);
      ReserveAllocationLogRuns(transaction, 1);
    } else {
      records_.RemoveConsumedRuns({&run, 1}, edits);
    }
  }
  if (edit_pool) {
    edit_pool(edits);
  }
  co_return co_await records_.WriteEdits(transaction, std::move(edits));
}

bool ConsumedRunWriter::HasAllocationLogRoom(size_t count) const {
  return runner_.GetJournal().GetJournal().consumed_runs.size() + reserved_run_count_ + count <=
         max_run_count_;
}

void ConsumedRunWriter::ReserveAllocationLogRuns(Transaction& transaction, size_t count) {
  CHECK(HasAllocationLogRoom(count));
  reserved_run_count_ += count;
  transaction.OnEnd(
      [this, count](Transaction::AttemptResult /*result*/) { reserved_run_count_ -= count; });
}

Task<Status> ConsumedRunWriter::Checkpoint() {
  co_return co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    co_return co_await records_.WriteEdits(transaction, co_await records_.BeginEdits(transaction));
  });
}

Task<Status> ConsumedRunWriter::LimitRunCount(size_t max_count) {
  max_run_count_ = std::min(max_run_count_, max_count);
  // The runs of damaged pool records stay in the log.
  for (Backoff backoff(runner_.GetVolume()); !HasAllocationLogRoom(0);) {
    CO_RETURN_IF_ERROR(co_await Checkpoint());
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
  co_return Status();
}

Task<> ConsumedRunWriter::CheckpointInBackground() {
  // A transaction that finds the allocation log full checkpoints it too, and reports the error.
  const Status status = co_await Checkpoint();
  if (IsDamage(status)) {
    co_await records_.ExcludeDamagedRecords();
  }
  is_checkpointing_ = false;
}

}  // namespace diskbound
