#include "node/space/allocation_pool.h"

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {
namespace {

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

AllocationPool::AllocationPool(TransactionRunner& runner, PoolRecords& records, DamageMap& damage)
    : runner_(runner),
      superblock_(runner.GetVolume().GetSuperblock()),
      records_(records),
      damage_(damage),
      segments_(superblock_.pool_record_count) {}

uint64_t AllocationPool::GetUnusableCount() const {
  uint64_t count = 0;
  for (const size_t index : records_.GetDamagedIndexes()) {
    count += segments_[index].free.count();
  }
  return count;
}

// Using a segment up before the next one keeps the allocation log short and frees its record early.
// Small allocations go to the most fragmented group, so that deleting a large file frees whole
// groups.
size_t AllocationPool::SelectSegment(bool is_bulk) {
  const bool uses_damaged_records = free_count_ == GetUnusableCount();
  const auto is_usable = [&](const Segment& segment) {
    return segment.free.any() &&
           (uses_damaged_records || !records_.IsDamaged(&segment - segments_.data()));
  };
  if (!is_bulk) {
    if (!is_usable(segments_[small_cursor_])) {
      const auto get_run_size = [&](const Segment& segment) {
        return is_usable(segment) ? GetMeanRunSize(segment.free) : SIZE_MAX;
      };
      small_cursor_ = std::ranges::min_element(segments_, {}, get_run_size) - segments_.begin();
    }
    return small_cursor_;
  }
  for (size_t step = 0; step < segments_.size(); ++step) {
    if (bulk_cursor_ != small_cursor_ && is_usable(segments_[bulk_cursor_])) {
      return bulk_cursor_;
    }
    bulk_cursor_ = (bulk_cursor_ + 1) % segments_.size();
  }
  return small_cursor_;
}

BlockRun AllocationPool::Take(uint64_t max_count, bool is_bulk) {
  CHECK(free_count_ > 0 && max_count > 0);
  const size_t index = SelectSegment(is_bulk);
  Segment& segment = segments_[index];
  const auto [first_bit, count] = FindRun(segment.free, max_count);
  CHECK(count > 0);
  for (size_t bit = first_bit; bit < first_bit + count; ++bit) {
    segment.free.reset(bit);
  }
  free_count_ -= count;
  return {superblock_.GetFirstBlock(records_.GetGroup(index)) + first_bit,
          static_cast<uint16_t>(count)};
}

void AllocationPool::PutBack(BlockRun run) {
  // After a revocation, even a transaction that was reported as aborted may own its blocks.
  if (runner_.GetChannel().IsRevoked()) {
    return;
  }
  const size_t index = records_.FindRecord(superblock_.GetGroup(run.block)).value();
  Segment& segment = segments_[index];
  for (BlockNumber block = run.block; block < run.GetEnd(); ++block) {
    const size_t bit = block - superblock_.GetFirstBlock(records_.GetGroup(index));
    CHECK(records_.GetBlocks(index)[bit] && !segment.free[bit]);
    segment.free.set(bit);
  }
  free_count_ += run.count;
}

void AllocationPool::Retire(BlockRun run) {
  if (runner_.GetChannel().IsRevoked()) {
    return;
  }
  CountBranch("allocator.block_retired");
  const uint64_t group = superblock_.GetGroup(run.block);
  Segment& segment = segments_[records_.FindRecord(group).value()];
  for (BlockNumber block = run.block; block < run.GetEnd(); ++block) {
    const size_t bit = block - superblock_.GetFirstBlock(group);
    CHECK(!segment.free[bit]);
    segment.retired.set(bit);
    damage_.AddBlock(group, bit);
  }
}

// The block never becomes free in the pool. If another block took its role, that one would be
// freed into its own group afterwards, and the reserve would not recover.
Task<Result<std::optional<BlockNumber>>> AllocationPool::TakeFromBitmap(uint64_t group_index,
                                                                        uint64_t kept_count) {
  std::optional<BlockNumber> block;
  CO_RETURN_IF_ERROR(co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    block.reset();
    Edits edits = co_await records_.BeginEdits(transaction);
    const RecordAddress address = superblock_.GetGroupAddress(group_index);
    CO_ASSIGN_OR_RETURN(Group group, co_await transaction.Read<Group>(address));
    std::optional<size_t> index = records_.FindRecord(group_index);
    index = index ? index : records_.FindUnusedRecord(edits, {}, bulk_cursor_);
    // A block can be consumed and freed again before this node learns of its own commit.
    const BlockMask free =
        index ? ~group.allocated & ~records_.EditRecord(edits, *index).blocks : BlockMask();
    if (!index || free.count() <= kept_count) {
      co_return Status();
    }
    const size_t bit = free._Find_first();
    PoolRecord& pool = records_.EditRecord(edits, *index);
    pool.group = group_index;
    pool.blocks.set(bit);
    group.allocated.set(bit);
    transaction.Write(address, group);
    block = superblock_.GetFirstBlock(group_index) + bit;
    co_return co_await records_.WriteEdits(transaction, std::move(edits));
  }));
  co_return block;
}

Task<Result<uint64_t>> AllocationPool::Grow(const std::vector<GroupSearch::Candidate>& groups,
                                            uint64_t block_count, bool uses_volume_reserve) {
  Result<uint64_t> added_count = co_await TryGrow(groups, block_count, uses_volume_reserve);
  // A physical sector holds several pool records, and an attempt finds only those that it uses.
  for (bool is_first = true; IsDamage(added_count); is_first = false) {
    const size_t damaged_count = records_.GetDamagedIndexes().size();
    co_await records_.ExcludeDamagedRecords();
    if (!is_first && (records_.GetDamagedIndexes().size() <= damaged_count ||
                      records_.GetUnusedRecordCount() == 0)) {
      break;
    }
    for (const GroupSearch::Candidate& candidate : groups) {
      co_await ExcludeGroupIfDamaged(candidate.group);
    }
    added_count = co_await TryGrow(groups, block_count, uses_volume_reserve);
  }
  co_return added_count;
}

Task<Result<uint64_t>> AllocationPool::TryGrow(std::vector<GroupSearch::Candidate> groups,
                                               uint64_t block_count, bool uses_volume_reserve) {
  std::erase_if(groups, [&](const GroupSearch::Candidate& candidate) {
    // A group has at most one pool record.
    if (const std::optional<size_t> index = records_.FindRecord(candidate.group);
        index && records_.IsDamaged(*index)) {
      damage_.AddGroup(candidate.group);
    }
    return damage_.HasGroup(candidate.group);
  });
  uint64_t remaining_count = 0;
  CO_RETURN_IF_ERROR(co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        groups, groups.size(), [&](const auto& candidate) -> Task<Status> {
          CO_RETURN_IF_ERROR(co_await transaction.Load(superblock_.GetGroupAddress(candidate.group),
                                                       /*allows_cached=*/false));
          co_return Status();
        }));
    Edits edits = co_await records_.BeginEdits(transaction);
    std::map<size_t, BlockMask> additions;
    remaining_count = block_count;
    for (const GroupSearch::Candidate& candidate : groups) {
      const RecordAddress address = superblock_.GetGroupAddress(candidate.group);
      CO_ASSIGN_OR_RETURN(Group group, co_await transaction.Read<Group>(address));
      std::optional<size_t> index = records_.FindRecord(candidate.group);
      index = index ? index : records_.FindUnusedRecord(edits, groups, bulk_cursor_);
      const BlockMask refused = damage_.GetBlocks(candidate.group);
      const uint64_t count =
          std::min(remaining_count, uses_volume_reserve
                                        ? kBlocksPerGroup - group.allocated.count()
                                        : GetAvailableCount(candidate.group, group, refused));
      if (!index || count == 0) {
        continue;
      }
      PoolRecord& pool = records_.EditRecord(edits, *index);
      pool.group = candidate.group;
      // A block can be consumed and freed again before this node learns of its own commit.
      const BlockMask taken = SelectBits(~group.allocated & ~pool.blocks & ~refused, count);
      remaining_count -= taken.count();
      pool.blocks |= taken;
      additions[*index] = taken;
      group.allocated |= taken;
      transaction.Write(address, group);
    }
    CO_RETURN_IF_ERROR(co_await records_.WriteEdits(transaction, std::move(edits)));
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
        free == records_.GetUnconsumedBlocks(index)) {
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

Task<> AllocationPool::FreeRetiredBlocks() {
  for (size_t index = 0; index < segments_.size(); ++index) {
    const BlockMask blocks = segments_[index].retired;
    if (blocks.any() && CanFreeBlocks(index)) {
      const std::map<size_t, BlockMask> removals = {{index, blocks}};
      if (co_await FreeTakenBlocks(removals)) {
        segments_[index].retired &= ~blocks;
      }
    }
  }
}

Task<Status> AllocationPool::FreeSegmentBlocks(std::map<size_t, BlockMask> removals) {
  for (const auto& [index, blocks] : removals) {
    CHECK((segments_[index].free & blocks) == blocks);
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
    Edits edits = co_await records_.BeginEdits(transaction);
    GroupMasks masks;
    for (const auto& [index, blocks] : removals) {
      records_.EditRecord(edits, index).blocks &= ~blocks;
      masks[records_.GetGroup(index)] = blocks;
    }
    CO_RETURN_IF_ERROR(co_await FreeBlocks(runner_, transaction, std::move(masks)));
    co_return co_await records_.WriteEdits(transaction, std::move(edits));
  });
  if (IsDamage(status)) {
    co_await records_.ExcludeDamagedRecords();
    for (const auto& [index, blocks] : removals) {
      co_await ExcludeGroupIfDamaged(records_.GetGroup(index));
    }
  }
  co_return status;
}

bool AllocationPool::CanFreeBlocks(size_t index) const {
  return !records_.IsDamaged(index) && !damage_.HasGroup(records_.GetGroup(index));
}

Task<> AllocationPool::ExcludeGroupIfDamaged(uint64_t group) {
  if (co_await records_.IsGroupDamaged(group)) {
    CountBranch("allocator.group_excluded");
    damage_.AddGroup(group);
  }
}

}  // namespace diskbound
