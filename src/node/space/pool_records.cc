#include "node/space/pool_records.h"

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {
namespace {

// Rewrites the record at `address` with its own value, and returns that value.
template <typename Body>
Task<Result<Body>> ProbeRecord(TransactionRunner& runner, RecordAddress address, Semaphore& mutex,
                               std::function<bool(const Body&)> is_expected) {
  Body value;
  CO_RETURN_IF_ERROR(co_await runner.Run([&](Transaction& transaction) -> Task<Status> {
    transaction.Hold(co_await mutex.Acquire());
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                        co_await transaction.Load(address, /*allows_cached=*/false));
    CO_ASSIGN_OR_RETURN(value, version->Decode<Body>());
    transaction.Lock(address);
    co_return is_expected(value) ? Status() : MakeError(ErrorKind::kCorruption);
  }));
  co_return value;
}

}  // namespace

PoolRecords::PoolRecords(TransactionRunner& runner, SlotIndex slot)
    : runner_(runner),
      superblock_(runner.GetVolume().GetSuperblock()),
      slot_(slot),
      records_(superblock_.pool_record_count),
      is_suspect_(records_.size()),
      mutex_(runner.GetVolume().GetRuntime(), 1) {}

BlockMask PoolRecords::GetUnconsumedBlocks(size_t index) const {
  PoolRecord pool = records_[index];
  RemoveRuns(superblock_, runner_.GetJournal().GetJournal().consumed_runs, pool);
  return pool.blocks;
}

uint64_t PoolRecords::GetUnconsumedCount() const {
  uint64_t count = 0;
  for (size_t index = 0; index < records_.size(); ++index) {
    count += GetUnconsumedBlocks(index).count();
  }
  return count;
}

uint64_t PoolRecords::CountRuns(uint64_t max_count) const {
  uint64_t count = 0;
  for (size_t index = 0; index < records_.size() && count < max_count; ++index) {
    const BlockMask& blocks = records_[index].blocks;
    count += blocks.any() ? GetRunCount(blocks) : 0;
  }
  return std::min(count, max_count);
}

size_t PoolRecords::GetUnusedRecordCount() const {
  size_t count = 0;
  for (size_t index = 0; index < records_.size(); ++index) {
    if (!damaged_indexes_.contains(index) && GetUnconsumedBlocks(index).none()) {
      ++count;
    }
  }
  return count;
}

std::vector<GroupSearch::Candidate> PoolRecords::GetGroups() const {
  std::vector<GroupSearch::Candidate> groups;
  for (const PoolRecord& record : records_) {
    if (record.blocks.any()) {
      groups.push_back({.group = record.group});
    }
  }
  return groups;
}

std::optional<size_t> PoolRecords::FindRecord(uint64_t group) const {
  const auto found = std::ranges::find_if(records_, [&](const PoolRecord& record) {
    return record.group == group && record.blocks.any();
  });
  return found == records_.end() ? std::nullopt : std::optional<size_t>(found - records_.begin());
}

std::optional<size_t> PoolRecords::FindUnusedRecord(
    const Edits& edits, const std::vector<GroupSearch::Candidate>& groups,
    size_t first_index) const {
  // A record that `edits` empties is written anyway. One whose group is among `groups` is left for
  // that group, so that no group gets two.
  for (const auto& [index, pool] : edits) {
    if (pool.blocks.none() &&
        std::ranges::count(groups, pool.group, &GroupSearch::Candidate::group) == 0) {
      return index;
    }
  }
  for (size_t step = 0; step < records_.size(); ++step) {
    const size_t index = (first_index + step) % records_.size();
    if (!edits.contains(index) && !damaged_indexes_.contains(index) &&
        records_[index].blocks.none()) {
      return index;
    }
  }
  return std::nullopt;
}

Task<PoolRecords::Edits> PoolRecords::BeginEdits(Transaction& transaction) {
  transaction.Hold(co_await mutex_.Acquire());
  Edits edits;
  // A commit with an unknown outcome revokes the channel and leaves `records_` out of date.
  if (!runner_.GetChannel().IsRevoked()) {
    transaction.GetAllocationLog().checkpointed_runs =
        runner_.GetJournal().GetJournal().consumed_runs;
    std::erase_if(transaction.GetAllocationLog().checkpointed_runs,
                  [&](const BlockRun& run) { return IsInDamagedRecord(run); });
    RemoveConsumedRuns(transaction.GetAllocationLog().checkpointed_runs, edits);
  }
  co_return edits;
}

PoolRecord& PoolRecords::EditRecord(Edits& edits, size_t index) const {
  return edits.try_emplace(index, records_[index]).first->second;
}

void PoolRecords::RemoveConsumedRuns(std::span<const BlockRun> runs, Edits& edits) const {
  for (const BlockRun& run : runs) {
    RemoveRuns(superblock_, {&run, 1},
               EditRecord(edits, FindRecord(superblock_.GetGroup(run.block)).value()));
  }
}

Task<Status> PoolRecords::WriteEdits(Transaction& transaction, Edits edits) {
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(edits, edits.size(), [&](auto& pair) -> Task<Status> {
        auto& [index, pool] = pair;
        is_suspect_[index] = true;
        const RecordAddress address = superblock_.GetPoolAddress(slot_, index);
        CO_ASSIGN_OR_RETURN(const PoolRecord current,
                            co_await transaction.Read<PoolRecord>(address));
        if (current.blocks != records_[index].blocks) {
          co_return MakeError(ErrorKind::kCorruption, "the pool record in sector {} changed",
                              address.sector);
        }
        pool.owner = runner_.GetJournal().GetIncarnation();
        transaction.Write(address, pool.blocks.any() ? pool : PoolRecord());
        co_return Status();
      }));
  transaction.OnEnd([this, edits = std::move(edits)](Transaction::AttemptResult result) {
    if (result == Transaction::AttemptResult::kCommitted) {
      for (const auto& [index, pool] : edits) {
        records_[index] = pool;
        is_suspect_[index] = false;
      }
    }
  });
  co_return Status();
}

bool PoolRecords::IsInDamagedRecord(const BlockRun& run) const {
  return !damaged_indexes_.empty() &&
         damaged_indexes_.contains(FindRecord(superblock_.GetGroup(run.block)).value());
}

Task<> PoolRecords::ProbePoolRecord(size_t index) {
  const Result<PoolRecord> pool = co_await ProbeRecord<PoolRecord>(
      runner_, superblock_.GetPoolAddress(slot_, index), mutex_,
      [&](const PoolRecord& current) { return current.blocks == records_[index].blocks; });
  if (pool) {
    damaged_indexes_.erase(index);
  } else if (IsDamage(pool)) {
    CountBranch("allocator.pool_record_excluded");
    damaged_indexes_.insert(index);
  }
  is_suspect_[index] = false;
}

Task<bool> PoolRecords::ExcludeDamagedRecords() {
  bool has_suspect = false;
  for (size_t index = 0; index < records_.size(); ++index) {
    if (is_suspect_[index]) {
      has_suspect = true;
      co_await ProbePoolRecord(index);
    }
  }
  co_return has_suspect || !damaged_indexes_.empty();
}

Task<> PoolRecords::RestoreRepairedRecords() {
  for (const size_t index : std::set(damaged_indexes_)) {
    co_await ProbePoolRecord(index);
  }
}

Task<bool> PoolRecords::IsGroupDamaged(uint64_t group) {
  co_return IsDamage(co_await ProbeRecord<Group>(runner_, superblock_.GetGroupAddress(group),
                                                 mutex_,
                                                 [](const Group& /*current*/) { return true; }));
}

}  // namespace diskbound
