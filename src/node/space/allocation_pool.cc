#include "node/space/allocation_pool.h"

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {
namespace {

// A transaction that consumes more runs than this writes the pool records itself.
constexpr size_t kMaxAllocationLogRunCount = Journal::kMaxConsumedRunCount / 2;
// A background fold starts when the allocation log has this many runs.
constexpr size_t kCheckpointRunCount = Journal::kMaxConsumedRunCount * 2 / 3;

// Returns the lowest `count` set bits of `mask`.
BlockMask SelectBits(const BlockMask& mask, uint64_t count) {
  if (mask.count() <= count) {
    return mask;
  }
  BlockMask selected;
  for (size_t bit = mask._Find_first(); count > 0; --count, bit = mask._Find_next(bit)) {
    selected.set(bit);
  }
  return selected;
}

size_t GetRunCount(const BlockMask& mask) { return (mask & ~(mask << 1)).count(); }

// `mask` must not be empty.
size_t GetMeanRunSize(const BlockMask& mask) { return mask.count() / GetRunCount(mask); }

// Returns the first bit and the length of the first run of `max_count` set bits, or else of the
// longest run. With first fit, single blocks fill the small holes.
std::pair<size_t, size_t> FindRun(const BlockMask& mask, size_t max_count) {
  size_t best_bit = 0;
  size_t best_count = 0;
  for (size_t bit = mask._Find_first(); bit < kBlocksPerGroup && best_count < max_count;) {
    size_t count = 1;
    while (count < max_count && bit + count < kBlocksPerGroup && mask[bit + count]) {
      ++count;
    }
    if (count > best_count) {
      best_bit = bit;
      best_count = count;
    }
    bit = mask._Find_next(bit + count - 1);
  }
  return {best_bit, best_count};
}

}  // namespace

AllocationPool::AllocationPool(TransactionRunner& runner, SlotIndex slot, DamageMap& damage)
    : runner_(runner),
      superblock_(runner.GetVolume().GetSuperblock()),
      slot_(slot),
      damage_(damage),
      segments_(superblock_.pool_record_count),
      mutex_(runner.GetVolume().GetRuntime(), 1) {}

BlockMask AllocationPool::GetUnconsumedBlocks(const Segment& segment) const {
  PoolRecord pool = segment.record;
  RemoveRuns(superblock_, runner_.GetJournal().GetJournal().consumed_runs, pool);
  return pool.blocks;
}

uint64_t AllocationPool::CountRuns(uint64_t max_count) const {
  uint64_t count = 0;
  for (size_t index = 0; index < segments_.size() && count < max_count; ++index) {
    const BlockMask& blocks = segments_[index].record.blocks;
    count += blocks.any() ? GetRunCount(blocks) : 0;
  }
  return std::min(count, max_count);
}

uint64_t AllocationPool::GetSize() const {
  uint64_t size = 0;
  for (const Segment& segment : segments_) {
    size += GetUnconsumedBlocks(segment).count();
  }
  return size;
}

size_t AllocationPool::GetUnusedRecordCount() const {
  size_t count = 0;
  for (size_t index = 0; index < segments_.size(); ++index) {
    if (!damaged_indexes_.contains(index) && GetUnconsumedBlocks(segments_[index]).none()) {
      ++count;
    }
  }
  return count;
}

std::vector<GroupSearch::Candidate> AllocationPool::GetGroups() const {
  std::vector<GroupSearch::Candidate> groups;
  for (const Segment& segment : segments_) {
    if (segment.record.blocks.any()) {
      groups.push_back({.group = segment.record.group});
    }
  }
  return groups;
}

// Using a segment up before the next one keeps the allocation log short and frees its record early.
// Small allocations go to the most fragmented group, so that deleting a large file frees whole
// groups.
AllocationPool::Segment& AllocationPool::SelectSegment(bool is_bulk) {
  const bool uses_damaged_records = free_count_ == GetUnusableCount();
  const auto is_usable = [&](const Segment& segment) {
    return segment.free.any() &&
           (uses_damaged_records || !damaged_indexes_.contains(&segment - segments_.data()));
  };
  if (!is_bulk) {
    if (!is_usable(segments_[small_cursor_])) {
      const auto get_run_size = [&](const Segment& segment) {
        return is_usable(segment) ? GetMeanRunSize(segment.free) : SIZE_MAX;
      };
      small_cursor_ = std::ranges::min_element(segments_, {}, get_run_size) - segments_.begin();
    }
    return segments_[small_cursor_];
  }
  for (size_t step = 0; step < segments_.size(); ++step) {
    if (bulk_cursor_ != small_cursor_ && is_usable(segments_[bulk_cursor_])) {
      return segments_[bulk_cursor_];
    }
    bulk_cursor_ = (bulk_cursor_ + 1) % segments_.size();
  }
  return segments_[small_cursor_];
}

BlockRun AllocationPool::Take(uint64_t max_count, bool is_bulk) {
  CHECK(free_count_ > 0 && max_count > 0);
  Segment& segment = SelectSegment(is_bulk);
  const auto [first_bit, count] = FindRun(segment.free, max_count);
  for (size_t bit = first_bit; bit < first_bit + count; ++bit) {
    segment.free.reset(bit);
  }
  free_count_ -= count;
  return {superblock_.GetFirstBlock(segment.record.group) + first_bit,
          static_cast<uint16_t>(count)};
}

void AllocationPool::PutBack(BlockRun run) {
  // After a revocation, even a transaction that was reported as aborted may own its blocks.
  if (runner_.GetChannel().IsRevoked()) {
    return;
  }
  Segment& segment = segments_[FindSegment(superblock_.GetGroup(run.block)).value()];
  for (BlockNumber block = run.block; block < run.GetEnd(); ++block) {
    const size_t bit = block - superblock_.GetFirstBlock(segment.record.group);
    CHECK(segment.record.blocks[bit] && !segment.free[bit]);
    segment.free.set(bit);
  }
  free_count_ += run.count;
}

std::optional<size_t> AllocationPool::FindSegment(uint64_t group) const {
  const auto found = std::ranges::find_if(segments_, [&](const Segment& segment) {
    return segment.record.group == group && segment.record.blocks.any();
  });
  return found == segments_.end() ? std::nullopt : std::optional<size_t>(found - segments_.begin());
}

std::optional<size_t> AllocationPool::FindUnusedRecord(
    const Edits& edits, const std::vector<GroupSearch::Candidate>& groups) const {
  // A record that `edits` empties is written anyway. One whose group is among `groups` is left for
  // that group, so that no group gets two.
  for (const auto& [index, pool] : edits) {
    if (pool.blocks.none() &&
        std::ranges::count(groups, pool.group, &GroupSearch::Candidate::group) == 0) {
      return index;
    }
  }
  for (size_t step = 0; step < segments_.size(); ++step) {
    const size_t index = (bulk_cursor_ + step) % segments_.size();
    if (!edits.contains(index) && !damaged_indexes_.contains(index) &&
        segments_[index].record.blocks.none()) {
      return index;
    }
  }
  return std::nullopt;
}

PoolRecord& AllocationPool::EditRecord(Edits& edits, size_t index) const {
  return edits.try_emplace(index, segments_[index].record).first->second;
}

void AllocationPool::RemoveConsumed(std::span<const BlockRun> runs, Edits& edits) const {
  for (const BlockRun& run : runs) {
    RemoveRuns(superblock_, {&run, 1},
               EditRecord(edits, FindSegment(superblock_.GetGroup(run.block)).value()));
  }
}

bool AllocationPool::IsInDamagedRecord(const BlockRun& run) const {
  return !damaged_indexes_.empty() &&
         damaged_indexes_.contains(FindSegment(superblock_.GetGroup(run.block)).value());
}

Task<AllocationPool::Edits> AllocationPool::BeginEdits(Transaction& transaction) {
  transaction.Hold(co_await mutex_.Acquire());
  Edits edits;
  // A commit with an unknown outcome revokes the channel and leaves `segments_` out of date.
  if (!runner_.GetChannel().IsRevoked()) {
    transaction.GetAllocationLog().checkpointed_runs =
        runner_.GetJournal().GetJournal().consumed_runs;
    std::erase_if(transaction.GetAllocationLog().checkpointed_runs,
                  [&](const BlockRun& run) { return IsInDamagedRecord(run); });
    RemoveConsumed(transaction.GetAllocationLog().checkpointed_runs, edits);
  }
  co_return edits;
}

Task<Status> AllocationPool::WriteEdits(Transaction& transaction, Edits edits) {
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(edits, edits.size(), [&](auto& pair) -> Task<Status> {
        auto& [index, pool] = pair;
        segments_[index].is_suspect = true;
        const RecordAddress address = superblock_.GetPoolAddress(slot_, index);
        CO_ASSIGN_OR_RETURN(const PoolRecord current,
                            co_await transaction.Read<PoolRecord>(address));
        if (current.blocks != segments_[index].record.blocks) {
          co_return MakeError(ErrorKind::kCorruption, "the window record in sector {} changed",
                              address.sector);
        }
        pool.owner = runner_.GetJournal().GetIncarnation();
        transaction.Write(address, pool.blocks.any() ? pool : PoolRecord());
        co_return Status();
      }));
  transaction.OnEnd([this, edits = std::move(edits)](Transaction::AttemptResult result) {
    if (result == Transaction::AttemptResult::kCommitted) {
      for (const auto& [index, pool] : edits) {
        segments_[index].record = pool;
        segments_[index].is_suspect = false;
      }
    }
  });
  co_return Status();
}

Task<> AllocationPool::CheckpointInBackground() {
  // A transaction that finds the allocation log full folds it too, and reports the error.
  const Status status = co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    co_return co_await WriteEdits(transaction, co_await BeginEdits(transaction));
  });
  if (IsDamage(status)) {
    co_await ExcludeDamagedRecords();
  }
  is_checkpointing_ = false;
}

void AllocationPool::ReserveAllocationLogRuns(Transaction& transaction, size_t count) {
  reserved_run_count_ += count;
  transaction.OnEnd(
      [this, count](Transaction::AttemptResult /*result*/) { reserved_run_count_ -= count; });
}

bool AllocationPool::HasAllocationLogRoom(size_t count) const {
  return runner_.GetJournal().GetJournal().consumed_runs.size() + reserved_run_count_ + count <=
         Journal::kMaxConsumedRunCount;
}

Task<Status> AllocationPool::ConsumeInRecords(Transaction& transaction,
                                              bool may_use_allocation_log) {
  std::vector<BlockRun>& allocation_log_runs = transaction.GetAllocationLog().consumed_runs;
  const std::vector<BlockRun> runs = std::exchange(allocation_log_runs, {});
  Edits edits = co_await BeginEdits(transaction);
  if (runner_.GetChannel().IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  for (const BlockRun& run : runs) {
    if (IsInDamagedRecord(run) && may_use_allocation_log && HasAllocationLogRoom(1)) {
      allocation_log_runs.push_back(run);
      ReserveAllocationLogRuns(transaction, 1);
    } else {
      RemoveConsumed({&run, 1}, edits);
    }
  }
  co_return co_await WriteEdits(transaction, std::move(edits));
}

Task<Status> AllocationPool::PrepareCommit(Transaction& transaction) {
  std::vector<BlockRun> runs;
  for (const BlockRun& run : transaction.GetAllocationLog().consumed_runs) {
    AppendRun(superblock_, run, runs);
  }
  const size_t count = runs.size();
  if (count == 0) {
    co_return Status();
  }
  const size_t used_count = runner_.GetJournal().GetJournal().consumed_runs.size();
  transaction.GetAllocationLog().consumed_runs = std::move(runs);
  if (count > kMaxAllocationLogRunCount || !HasAllocationLogRoom(count)) {
    CountBranch("window.consumed_without_ledger");
    co_return co_await ConsumeInRecords(transaction, /*may_use_allocation_log=*/true);
  }
  ReserveAllocationLogRuns(transaction, count);
  if (used_count >= kCheckpointRunCount && !std::exchange(is_checkpointing_, true)) {
    runner_.GetChannel().GetTasks().Spawn(CheckpointInBackground());
  }
  co_return Status();
}

Task<Result<uint64_t>> AllocationPool::Grow(const std::vector<GroupSearch::Candidate>& groups,
                                            uint64_t block_count, bool uses_volume_reserve) {
  const Result<uint64_t> added_count = co_await TryGrow(groups, block_count, uses_volume_reserve);
  if (!IsDamage(added_count)) {
    co_return added_count;
  }
  co_await ExcludeDamagedRecords();
  for (const GroupSearch::Candidate& candidate : groups) {
    co_await ExcludeGroupIfDamaged(candidate.group);
  }
  co_return co_await TryGrow(groups, block_count, uses_volume_reserve);
}

Task<Result<uint64_t>> AllocationPool::TryGrow(std::vector<GroupSearch::Candidate> groups,
                                               uint64_t block_count, bool uses_volume_reserve) {
  std::erase_if(groups, [&](const GroupSearch::Candidate& candidate) {
    // A group has at most one pool record.
    if (const std::optional<size_t> index = FindSegment(candidate.group);
        index && damaged_indexes_.contains(*index)) {
      damage_.AddGroup(candidate.group);
    }
    return damage_.HasGroup(candidate.group);
  });
  uint64_t remaining_count = 0;
  CO_RETURN_IF_ERROR(co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        groups, groups.size(), [&](const auto& candidate) -> Task<Status> {
          CO_RETURN_IF_ERROR(
              co_await transaction.Load(superblock_.GetGroupAddress(candidate.group), false));
          co_return Status();
        }));
    Edits edits = co_await BeginEdits(transaction);
    std::map<size_t, BlockMask> additions;
    remaining_count = block_count;
    for (const GroupSearch::Candidate& candidate : groups) {
      const RecordAddress address = superblock_.GetGroupAddress(candidate.group);
      CO_ASSIGN_OR_RETURN(Group group, co_await transaction.Read<Group>(address));
      std::optional<size_t> index = FindSegment(candidate.group);
      index = index ? index : FindUnusedRecord(edits, groups);
      const BlockMask refused = damage_.GetBlocks(candidate.group);
      const uint64_t count =
          std::min(remaining_count, uses_volume_reserve
                                        ? kBlocksPerGroup - group.allocated.count()
                                        : GetAvailableCount(candidate.group, group, refused));
      if (!index || count == 0) {
        continue;
      }
      PoolRecord& pool = EditRecord(edits, *index);
      pool.group = candidate.group;
      // A block can be published and freed again before this node learns of its own commit.
      const BlockMask taken = SelectBits(~group.allocated & ~pool.blocks & ~refused, count);
      remaining_count -= taken.count();
      pool.blocks |= taken;
      additions[*index] = taken;
      group.allocated |= taken;
      transaction.Write(address, group);
    }
    CO_RETURN_IF_ERROR(co_await WriteEdits(transaction, std::move(edits)));
    transaction.OnEnd([this, additions](Transaction::AttemptResult result) {
      if (result == Transaction::AttemptResult::kCommitted) {
        for (const auto& [index, blocks] : additions) {
          segments_[index].free |= blocks;
          free_count_ += blocks.count();
        }
      }
    });
    co_return Status();
  }));
  co_return block_count - remaining_count;
}

Task<Result<bool>> AllocationPool::EvictGroup(uint64_t max_block_count) {
  std::map<size_t, BlockMask> removals;
  for (size_t index = 0; index < segments_.size(); ++index) {
    const BlockMask& free = segments_[index].free;
    if (free.any() && CanFreeBlocks(index) && free.count() <= max_block_count &&
        free == GetUnconsumedBlocks(segments_[index])) {
      removals = {{index, free}};
      max_block_count = free.count();
    }
  }
  if (removals.empty()) {
    co_return false;
  }
  const Status status = co_await FreeSegmentBlocks(removals);
  if (IsDamage(status) && !CanFreeBlocks(removals.begin()->first)) {
    co_return false;
  }
  co_return status.map([] { return true; });
}

Task<Status> AllocationPool::Shrink(uint64_t block_count) {
  constexpr size_t kMaxGroupCount = 8;
  std::vector<size_t> order;
  for (size_t index = 0; index < segments_.size(); ++index) {
    if (segments_[index].free.any() && CanFreeBlocks(index)) {
      order.push_back(index);
    }
  }
  std::ranges::sort(order, {},
                    [&](size_t index) { return std::pair(segments_[index].free.count(), index); });
  std::map<size_t, BlockMask> removals;
  for (const size_t index : order) {
    if (block_count > 0 && removals.size() < kMaxGroupCount) {
      const BlockMask& blocks = removals[index] = SelectBits(segments_[index].free, block_count);
      block_count -= blocks.count();
    }
  }
  if (removals.empty()) {
    co_return MakeError(ErrorKind::kMediumError, "every free block has a damaged record");
  }
  co_return co_await FreeSegmentBlocks(std::move(removals));
}

Task<Status> AllocationPool::FreeSegmentBlocks(std::map<size_t, BlockMask> removals) {
  for (const auto& [index, blocks] : removals) {
    segments_[index].free &= ~blocks;
    free_count_ -= blocks.count();
  }
  const Status status = co_await FreeTakenBlocks(removals);
  if (!status && !runner_.GetChannel().IsRevoked()) {
    for (const auto& [index, blocks] : removals) {
      segments_[index].free |= blocks;
      free_count_ += blocks.count();
    }
  }
  co_return status;
}

Task<Status> AllocationPool::FreeTakenBlocks(const std::map<size_t, BlockMask>& removals) {
  const Status status = co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    Edits edits = co_await BeginEdits(transaction);
    GroupMasks masks;
    for (const auto& [index, blocks] : removals) {
      EditRecord(edits, index).blocks &= ~blocks;
      masks[segments_[index].record.group] = blocks;
    }
    CO_RETURN_IF_ERROR(co_await FreeBlocks(runner_, transaction, std::move(masks)));
    co_return co_await WriteEdits(transaction, std::move(edits));
  });
  if (IsDamage(status)) {
    co_await ExcludeDamagedRecords();
    for (const auto& [index, blocks] : removals) {
      co_await ExcludeGroupIfDamaged(segments_[index].record.group);
    }
  }
  co_return status;
}

}  // namespace diskbound
