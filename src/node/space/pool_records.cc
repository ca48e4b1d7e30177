#include "node/space/pool_records.h"

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {
namespace {

// Appends `added` to `runs`, unless the result would not fit in a pool record.
bool TryAppendPoolRuns(std::span<const BlockRun> added, std::vector<BlockRun>& runs) {
  const bool is_adjacent = !runs.empty() && runs.back().GetEnd() == added.front().block &&
                           runs.back().count + added.front().count <= UINT16_MAX;
  const std::span<const BlockRun> separate = added.subspan(is_adjacent ? 1 : 0);
  if (runs.size() + separate.size() > PoolRecord::kMaxRunCount) {
    return false;
  }
  if (is_adjacent) {
    runs.back().count += added.front().count;
  }
  runs.insert(runs.end(), separate.begin(), separate.end());
  return true;
}

// Each record gets the most fragmented remaining group as its mask, and the least fragmented ones
// as its runs.
std::vector<PoolRecord> PackGroups(const Superblock& superblock, Incarnation owner,
                                   const GroupMasks& masks) {
  // Pairs of a run count and a group.
  std::deque<std::pair<size_t, uint64_t>> order;
  for (const auto& [group, mask] : masks) {
    if (mask.any()) {
      order.emplace_back(GetRunCount(mask), group);
    }
  }
  std::ranges::sort(order);
  std::vector<PoolRecord> records;
  while (!order.empty()) {
    PoolRecord& record =
        records.emplace_back(PoolRecord{owner, order.back().second, masks.at(order.back().second)});
    for (order.pop_back(); !order.empty(); order.pop_front()) {
      const uint64_t group = order.front().second;
      if (!TryAppendPoolRuns(ConvertToRuns(masks.at(group), superblock.GetFirstBlock(group)),
                             record.runs)) {
        break;
      }
    }
  }
  return records;
}

}  // namespace

PoolRecords::PoolRecords(TransactionRunner& runner, SlotIndex slot)
    : runner_(runner),
      superblock_(runner.GetVolume().GetSuperblock()),
      slot_(slot),
      records_(superblock_.pool_record_count),
      is_suspect_(records_.size()),
      mutex_(runner.GetVolume().GetRuntime(), 1) {}

BlockMask PoolRecords::GetBlocks(uint64_t group) const {
  const auto entry = groups_.find(group);
  return entry == groups_.end() ? BlockMask() : entry->second.blocks;
}

BlockMask PoolRecords::GetUnconsumedBlocks(uint64_t group) const {
  return GetBlocks(group) &
         ~ConvertToMask(superblock_, runner_.GetJournal().GetJournal().consumed_runs, group);
}

uint64_t PoolRecords::GetUnconsumedCount() const {
  uint64_t count = 0;
  for (const auto& [group, entry] : groups_) {
    count += GetUnconsumedBlocks(group).count();
  }
  return count;
}

size_t PoolRecords::GetUnusedRecordCount() const {
  Edits edits;
  RemoveConsumedRuns(runner_.GetJournal().GetJournal().consumed_runs, edits);
  return GetUnusedRecordCount(edits);
}

size_t PoolRecords::GetUnusedRecordCount(const Edits& edits) const {
  size_t used_count = damaged_indexes_.size();
  for (const auto& [group, entry] : groups_) {
    used_count += !edits.contains(group) && !IsInDamagedRecord(group) ? 1 : 0;
  }
  for (const auto& [group, blocks] : edits) {
    used_count += blocks.any() && !IsInDamagedRecord(group) ? 1 : 0;
  }
  return records_.size() - std::min(records_.size(), used_count);
}

std::vector<uint64_t> PoolRecords::GetGroups() const {
  std::vector<uint64_t> groups;
  groups.reserve(groups_.size());
  for (const auto& [group, entry] : groups_) {
    groups.push_back(group);
  }
  return groups;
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

BlockMask& PoolRecords::EditBlocks(Edits& edits, uint64_t group) const {
  return edits.try_emplace(group, GetBlocks(group)).first->second;
}

void PoolRecords::RemoveConsumedRuns(std::span<const BlockRun> runs, Edits& edits) const {
  for (const BlockRun& run : runs) {
    const uint64_t group = superblock_.GetGroup(run.block);
    EditBlocks(edits, group) &= ~ConvertToMask(superblock_, {&run, 1}, group);
  }
}

Result<PoolRecords::Records> PoolRecords::PackEdits(Edits edits) {
  std::erase_if(edits, [&](const auto& pair) { return pair.second == GetBlocks(pair.first); });
  Records changed;
  for (const auto& [group, entry] : groups_) {
    if (edits.contains(group)) {
      changed.try_emplace(entry.record_index);
    }
  }
  for (const auto& [group, entry] : groups_) {
    if (changed.contains(entry.record_index)) {
      edits.try_emplace(group, entry.blocks);
    }
  }
  std::vector<PoolRecord> packed =
      PackGroups(superblock_, runner_.GetJournal().GetIncarnation(), edits);
  for (size_t index = 0; index < records_.size() && changed.size() < packed.size(); ++index) {
    if (records_[index].blocks.none() && !damaged_indexes_.contains(index)) {
      changed.try_emplace(index);
    }
  }
  if (changed.size() < packed.size()) {
    // The records that these groups could have moved to are damaged, so they stay as they are.
    for (const auto& [index, record] : changed) {
      if (!records_[index].runs.empty()) {
        damaged_indexes_.insert(index);
      }
    }
    return MakeError(ErrorKind::kMediumError, "slot {} has too few undamaged pool records", slot_);
  }
  auto target = changed.begin();
  for (PoolRecord& record : packed) {
    (target++)->second = std::move(record);
  }
  return changed;
}

Status PoolRecords::CheckUnchanged(size_t index, const PoolRecord& current) const {
  if (current.blocks != records_[index].blocks || current.runs != records_[index].runs) {
    return MakeError(ErrorKind::kCorruption, "the pool record in sector {} changed",
                     superblock_.GetPoolAddress(slot_, index).sector);
  }
  return {};
}

Task<Status> PoolRecords::WriteEdits(Transaction& transaction, Edits edits) {
  CO_ASSIGN_OR_RETURN(Records changed, PackEdits(std::move(edits)));
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(changed, changed.size(), [&](auto& pair) -> Task<Status> {
        const auto& [index, pool] = pair;
        is_suspect_[index] = true;
        const RecordAddress address = superblock_.GetPoolAddress(slot_, index);
        CO_ASSIGN_OR_RETURN(const PoolRecord current,
                            co_await transaction.Read<PoolRecord>(address));
        CO_RETURN_IF_ERROR(CheckUnchanged(index, current));
        transaction.Write(address, pool);
        co_return Status();
      }));
  transaction.OnEnd([this, changed = std::move(changed)](Transaction::AttemptResult result) {
    if (result == Transaction::AttemptResult::kCommitted) {
      ApplyCommit(changed);
    }
  });
  co_return Status();
}

void PoolRecords::ApplyCommit(const Records& records) {
  std::erase_if(groups_,
                [&](const auto& pair) { return records.contains(pair.second.record_index); });
  for (const auto& [index, pool] : records) {
    records_[index] = pool;
    is_suspect_[index] = false;
    for (const auto& [group, blocks] : GetPoolBlocks(superblock_, pool)) {
      CHECK(groups_.try_emplace(group, GroupEntry{blocks, index}).second);
    }
  }
  run_count_ = 0;
  for (const auto& [group, entry] : groups_) {
    run_count_ += GetRunCount(entry.blocks);
  }
}

bool PoolRecords::IsInDamagedRecord(uint64_t group) const {
  const auto entry = damaged_indexes_.empty() ? groups_.end() : groups_.find(group);
  return entry != groups_.end() && damaged_indexes_.contains(entry->second.record_index);
}

// Rewrites the record with its own value.
Task<> PoolRecords::ProbePoolRecord(size_t index) {
  const RecordAddress address = superblock_.GetPoolAddress(slot_, index);
  const Status status = co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    transaction.Hold(co_await mutex_.Acquire());
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                        co_await transaction.Load(address, /*allows_cached=*/false));
    CO_ASSIGN_OR_RETURN(const PoolRecord current, version->Decode<PoolRecord>());
    transaction.Lock(address);
    co_return CheckUnchanged(index, current);
  });
  if (status) {
    damaged_indexes_.erase(index);
  } else if (IsDamage(status)) {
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

}  // namespace diskbound
