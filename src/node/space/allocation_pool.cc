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

// Reads their records in one round trip, and before the mutex of the pool records is taken.
Task<Status> LoadCandidates(const Superblock& superblock, Transaction& transaction,
                            std::span<const SpaceCandidate> candidates) {
  std::vector<RecordAddress> addresses;
  for (const SpaceCandidate& candidate : candidates) {
    const RecordAddress address =
        candidate.is_region_map
            ? superblock.GetRegionAddress(candidate.group / superblock.groups_per_region)
            : superblock.GetGroupAddress(candidate.group);
    if (std::ranges::count(addresses, address) == 0) {
      addresses.push_back(address);
    }
  }
  co_return co_await ForEachConcurrently(
      addresses, addresses.size(), [&](RecordAddress address) -> Task<Status> {
        CO_RETURN_IF_ERROR(co_await transaction.Load(address, /*allows_cached=*/false));
        co_return Status();
      });
}

}  // namespace

AllocationPool::AllocationPool(TransactionRunner& runner, PoolRecords& records, DamageMap& damage)
    : runner_(runner),
      superblock_(runner.GetVolume().GetSuperblock()),
      records_(records),
      damage_(damage) {}

uint64_t AllocationPool::GetUnusableCount() const {
  if (records_.GetDamagedIndexes().empty()) {
    return 0;
  }
  uint64_t count = 0;
  for (const auto& [group, segment] : segments_) {
    count += records_.IsInDamagedRecord(group) ? segment.free.count() : 0;
  }
  return count;
}

uint64_t AllocationPool::GetFragmentCount() const {
  uint64_t count = 0;
  for (const auto& [group, segment] : segments_) {
    if (segment.large_file == kNoBlock && !segment.is_for_large_files && !segment.free.all()) {
      count += segment.free.count();
    }
  }
  return count;
}

bool AllocationPool::IsUsable(uint64_t group, const Segment& segment) const {
  return segment.free.any() &&
         (!records_.IsInDamagedRecord(group) || free_count_ == GetUnusableCount());
}

// Using a group up before the next one keeps the allocation log short. The most fragmented one goes
// first, which leaves the whole groups to large files.
uint64_t AllocationPool::SelectSmallFileGroup() {
  if (!small_file_group_ || !IsUsable(*small_file_group_, segments_.at(*small_file_group_))) {
    const auto get_rank = [&](const auto& pair) {
      const auto& [group, segment] = pair;
      const bool is_usable = IsUsable(group, segment);
      return std::tuple(!is_usable, segment.large_file != kNoBlock,
                        is_usable ? GetMeanRunSize(segment.free) : 0, segment.grow_number);
    };
    small_file_group_ = std::ranges::min_element(segments_, {}, get_rank)->first;
    Segment& segment = segments_.at(*small_file_group_);
    segment.large_file = kNoBlock;
    segment.is_for_large_files = false;
  }
  return *small_file_group_;
}

uint64_t AllocationPool::SelectLargeFileGroup(BlockNumber large_file) {
  for (const auto& [group, segment] : segments_) {
    if (segment.large_file == large_file && IsUsable(group, segment)) {
      return group;
    }
  }
  enum class Use : uint8_t { kCommittedFile, kNone, kOtherFile, kSmallFiles, kUnusable };
  const auto get_rank = [&](const auto& pair) -> std::tuple<Use, size_t, uint64_t> {
    const auto& [group, segment] = pair;
    if (!IsUsable(group, segment)) {
      return {Use::kUnusable, 0, 0};
    }
    Use use = group == small_file_group_ ? Use::kSmallFiles : Use::kNone;
    if (segment.large_file != kNoBlock) {
      use = segment.free == records_.GetUnconsumedBlocks(group) ? Use::kCommittedFile
                                                                : Use::kOtherFile;
    }
    const size_t run_size =
        segment.is_for_large_files ? kBlocksPerGroup : GetMeanRunSize(segment.free);
    return {use, kBlocksPerGroup - run_size, segment.grow_number};
  };
  auto& [group, segment] = *std::ranges::min_element(segments_, {}, get_rank);
  if (group != small_file_group_) {
    segment.large_file = large_file;
  }
  return group;
}

void AllocationPool::EraseSegmentIfEmpty(uint64_t group) {
  if (const Segment& segment = segments_.at(group); segment.free.none() && segment.retired.none()) {
    segments_.erase(group);
    if (group == small_file_group_) {
      small_file_group_.reset();
    }
  }
}

BlockRun AllocationPool::Take(uint64_t max_count, BlockNumber large_file) {
  CHECK(free_count_ > 0 && max_count > 0);
  const uint64_t group =
      large_file == kNoBlock ? SelectSmallFileGroup() : SelectLargeFileGroup(large_file);
  Segment& segment = segments_.at(group);
  const auto [first_bit, count] = FindRun(segment.free, max_count);
  CHECK(count > 0);
  for (size_t bit = first_bit; bit < first_bit + count; ++bit) {
    segment.free.reset(bit);
  }
  free_count_ -= count;
  EraseSegmentIfEmpty(group);
  return {superblock_.GetFirstBlock(group) + first_bit, static_cast<uint16_t>(count)};
}

bool AllocationPool::TryTakeBlock(BlockNumber block) {
  const uint64_t group = superblock_.GetGroup(block);
  const size_t bit = block - superblock_.GetFirstBlock(group);
  const auto segment = segments_.find(group);
  if (segment == segments_.end() || !segment->second.free[bit] ||
      records_.IsInDamagedRecord(group)) {
    return false;
  }
  segment->second.free.reset(bit);
  --free_count_;
  EraseSegmentIfEmpty(group);
  return true;
}

void AllocationPool::PutBack(BlockRun run) {
  // After a revocation, even a transaction that was reported as aborted may own its blocks.
  if (runner_.GetChannel().IsRevoked()) {
    return;
  }
  const uint64_t group = superblock_.GetGroup(run.block);
  const BlockMask blocks = ConvertToMask(superblock_, {&run, 1}, group);
  Segment& segment = segments_[group];
  CHECK((blocks & records_.GetBlocks(group) & ~segment.free).count() == run.count);
  segment.free |= blocks;
  free_count_ += run.count;
}

void AllocationPool::Retire(BlockRun run) {
  if (runner_.GetChannel().IsRevoked()) {
    return;
  }
  CountBranch("allocator.block_retired");
  const uint64_t group = superblock_.GetGroup(run.block);
  Segment& segment = segments_[group];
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
    BlockMask& pool_blocks = records_.EditBlocks(edits, group_index);
    // A block can be consumed and freed again before this node learns of its own commit.
    const BlockMask free = ~group.allocated & ~pool_blocks;
    if ((pool_blocks.none() && records_.GetUnusedRecordCount(edits) == 0) ||
        free.count() <= kept_count) {
      co_return Status();
    }
    const size_t bit = free._Find_first();
    pool_blocks.set(bit);
    group.allocated.set(bit);
    transaction.Write(address, group);
    block = superblock_.GetFirstBlock(group_index) + bit;
    co_return co_await records_.WriteEdits(transaction, std::move(edits));
  }));
  co_return block;
}

Task<Result<GroupMasks>> AllocationPool::TakeFromGroups(std::span<const SpaceCandidate> groups) {
  GroupMasks taken;
  CO_RETURN_IF_ERROR(co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    taken.clear();
    CO_RETURN_IF_ERROR(co_await LoadCandidates(superblock_, transaction, groups));
    Edits edits = co_await records_.BeginEdits(transaction);
    for (const SpaceCandidate& candidate : groups) {
      if (candidate.is_region_map) {
        CO_RETURN_IF_ERROR(
            co_await AddFromRegionMap(transaction, candidate, kBlocksPerGroup, edits, taken));
      } else if (CanFreeBlocks(candidate.group)) {
        CO_RETURN_IF_ERROR(co_await AddFromBitmap(transaction, candidate, kBlocksPerGroup,
                                                  /*uses_volume_reserve=*/false, edits, taken));
      }
    }
    co_return co_await records_.WriteEdits(transaction, std::move(edits));
  }));
  co_return taken;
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
      co_await ExcludeIfDamaged(candidate);
    }
    added_count = co_await TryGrow(groups, block_count, uses_volume_reserve);
  }
  co_return added_count;
}

Task<Status> AllocationPool::AddFromBitmap(Transaction& transaction,
                                           GroupSearch::Candidate candidate, uint64_t max_count,
                                           bool uses_volume_reserve, Edits& edits,
                                           GroupMasks& additions) {
  const RecordAddress address = superblock_.GetGroupAddress(candidate.group);
  CO_ASSIGN_OR_RETURN(const Group group, co_await transaction.Read<Group>(address));
  const BlockMask refused = damage_.GetBlocks(candidate.group);
  const uint64_t free_count = uses_volume_reserve
                                  ? kBlocksPerGroup - group.allocated.count()
                                  : GetAvailableCount(candidate.group, group, refused);
  BlockMask& pool_blocks = records_.EditBlocks(edits, candidate.group);
  // If a peer has taken most blocks since the search, another search finds a better group.
  if (max_count == 0 || free_count == 0 || 2 * free_count < candidate.free_block_count ||
      (pool_blocks.none() && records_.GetUnusedRecordCount(edits) == 0)) {
    co_return Status();
  }
  // A block can be consumed and freed again before this node learns of its own commit.
  const BlockMask taken =
      SelectBits(~group.allocated & ~pool_blocks & ~refused, std::min(max_count, free_count));
  if (taken.any()) {
    pool_blocks |= taken;
    additions[candidate.group] |= taken;
    transaction.Write(address, Group{group.allocated | taken});
  }
  co_return Status();
}

Task<Status> AllocationPool::AddFromRegionMap(Transaction& transaction,
                                              GroupSearch::Candidate candidate, uint64_t max_count,
                                              Edits& edits, GroupMasks& additions) {
  // A group is split only if the pool would otherwise get nothing.
  const size_t min_group_count = additions.empty() && max_count > 0 ? 1 : 0;
  const size_t group_count = std::min(std::max(max_count / kBlocksPerGroup, min_group_count),
                                      records_.GetUnusedRecordCount(edits));
  // A group can be consumed and freed again before this node learns of its own commit, and a
  // damaged record keeps listing consumed blocks.
  const auto is_unlisted = [&](uint64_t group) { return records_.EditBlocks(edits, group).none(); };
  CO_ASSIGN_OR_RETURN(
      const std::vector<uint64_t> groups,
      co_await TakeWholeGroups(superblock_, transaction, candidate.group, group_count));
  for (const uint64_t group : groups) {
    const BlockMask taken =
        is_unlisted(group) ? SelectBits(~damage_.GetBlocks(group), max_count) : BlockMask();
    if (taken.any()) {
      edits[group] = additions[group] = taken;
    }
    if (!taken.all()) {
      CountBranch("allocator.whole_group_split");
      CO_RETURN_IF_ERROR(co_await FreeInGroupRecord(runner_, transaction, group, ~taken));
    }
  }
  co_return Status();
}

Task<Result<uint64_t>> AllocationPool::TryGrow(std::vector<GroupSearch::Candidate> groups,
                                               uint64_t block_count, bool uses_volume_reserve) {
  constexpr size_t kMinRetryGroupCount = 4;
  const auto get_region = [&](const GroupSearch::Candidate& candidate) {
    return candidate.group / superblock_.groups_per_region;
  };
  std::erase_if(groups, [&](const GroupSearch::Candidate& candidate) {
    if (candidate.is_region_map) {
      return damage_.HasRegion(get_region(candidate));
    }
    // A group is in at most one pool record.
    if (records_.IsInDamagedRecord(candidate.group)) {
      damage_.AddGroup(candidate.group);
    }
    return damage_.HasGroup(candidate.group);
  });
  GroupMasks additions;
  CO_RETURN_IF_ERROR(co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    // One conflict rolls back every intent.
    if (transaction.GetAttempt() > 0 && groups.size() >= 2 * kMinRetryGroupCount) {
      groups.resize(groups.size() / 2);
    }
    CO_RETURN_IF_ERROR(co_await LoadCandidates(superblock_, transaction, groups));
    Edits edits = co_await records_.BeginEdits(transaction);
    additions.clear();
    for (const GroupSearch::Candidate& candidate : groups) {
      const uint64_t count = block_count - CountBlocks(additions);
      if (candidate.is_region_map) {
        CO_RETURN_IF_ERROR(
            co_await AddFromRegionMap(transaction, candidate, count, edits, additions));
      } else {
        CO_RETURN_IF_ERROR(co_await AddFromBitmap(transaction, candidate, count,
                                                  uses_volume_reserve, edits, additions));
      }
    }
    CO_RETURN_IF_ERROR(co_await records_.WriteEdits(transaction, std::move(edits)));
    transaction.OnEnd([this, additions, groups](Transaction::AttemptResult result) {
      if (result == Transaction::AttemptResult::kCommitted) {
        AddFreeBlocks(additions);
        for (const GroupSearch::Candidate& candidate : groups) {
          if (candidate.is_for_large_files && additions.contains(candidate.group)) {
            segments_.at(candidate.group).is_for_large_files = candidate.group != small_file_group_;
          }
        }
      }
    });
    co_return Status();
  }));
  co_return CountBlocks(additions);
}

void AllocationPool::AddReleasedBlocks(Transaction& transaction, GroupMasks& released,
                                       uint64_t max_count, Edits& edits) {
  GroupMasks additions;
  for (auto& [group, blocks] : released) {
    if (max_count == 0 || records_.IsInDamagedRecord(group)) {
      continue;
    }
    BlockMask& pool_blocks = records_.EditBlocks(edits, group);
    // A block can be consumed and freed again before this node learns of its own commit.
    const BlockMask taken = SelectBits(blocks & ~pool_blocks, max_count);
    if (taken.any() && (pool_blocks.any() || records_.GetUnusedRecordCount(edits) > 0)) {
      additions[group] = taken;
      pool_blocks |= taken;
      blocks &= ~taken;
      max_count -= taken.count();
    }
  }
  std::erase_if(released, [](const auto& entry) { return entry.second.none(); });
  transaction.OnEnd([this, additions](Transaction::AttemptResult result) {
    if (result == Transaction::AttemptResult::kCommitted) {
      AddFreeBlocks(additions);
    }
  });
}

void AllocationPool::AddFreeBlocks(const GroupMasks& additions) {
  ++grow_count_;
  for (const auto& [group, blocks] : additions) {
    segments_[group].free |= blocks;
    segments_[group].grow_number = grow_count_;
    free_count_ += blocks.count();
  }
}

Task<Result<bool>> AllocationPool::EvictGroup(uint64_t max_block_count) {
  GroupMasks removals;
  for (const auto& [group, segment] : segments_) {
    const BlockMask& free = segment.free;
    if (free.any() && CanFreeBlocks(group) && free.count() <= max_block_count &&
        free == records_.GetUnconsumedBlocks(group)) {
      removals = {{group, free}};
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
  // Pairs of a free block count and a group.
  std::set<std::pair<size_t, uint64_t>> order;
  for (const auto& [group, segment] : segments_) {
    if (segment.free.any() && CanFreeBlocks(group)) {
      order.emplace(segment.free.count(), group);
    }
  }
  GroupMasks removals;
  for (const auto& [free_count, group] : order) {
    if (block_count > 0 && removals.size() < kMaxGroupCount) {
      const BlockMask& blocks = removals[group] = SelectBits(segments_.at(group).free, block_count);
      block_count -= blocks.count();
    }
  }
  if (removals.empty()) {
    co_return MakeError(ErrorKind::kMediumError, "every free block has a damaged record");
  }
  co_return co_await FreeSegmentBlocks(std::move(removals));
}

Task<> AllocationPool::FreeRetiredBlocks() {
  GroupMasks retired;
  for (const auto& [group, segment] : segments_) {
    if (segment.retired.any()) {
      retired[group] = segment.retired;
    }
  }
  for (const auto& [group, blocks] : retired) {
    const GroupMasks removals = {{group, blocks}};
    if (CanFreeBlocks(group) && co_await FreeTakenBlocks(removals)) {
      segments_.at(group).retired &= ~blocks;
      EraseSegmentIfEmpty(group);
    }
  }
}

Task<Status> AllocationPool::FreeSegmentBlocks(GroupMasks removals) {
  for (const auto& [group, blocks] : removals) {
    BlockMask& free = segments_.at(group).free;
    CHECK((free & blocks) == blocks);
    free &= ~blocks;
    free_count_ -= blocks.count();
    EraseSegmentIfEmpty(group);
  }
  co_return co_await FreeOrPutBack(std::move(removals));
}

Task<Status> AllocationPool::FreeOrPutBack(GroupMasks removals) {
  const Status status = co_await FreeTakenBlocks(removals);
  if (!status && !runner_.GetChannel().IsRevoked()) {
    for (const auto& [group, blocks] : removals) {
      segments_[group].free |= blocks;
      free_count_ += blocks.count();
    }
  }
  co_return status;
}

Task<Status> AllocationPool::FreeTakenBlocks(GroupMasks removals) {
  const Status status = co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    Edits edits = co_await records_.BeginEdits(transaction);
    for (const auto& [group, blocks] : removals) {
      records_.EditBlocks(edits, group) &= ~blocks;
    }
    CO_RETURN_IF_ERROR(co_await FreeBlocks(runner_, transaction, removals));
    co_return co_await records_.WriteEdits(transaction, std::move(edits));
  });
  if (IsDamage(status)) {
    co_await records_.ExcludeDamagedRecords();
    for (const auto& [group, blocks] : removals) {
      co_await ExcludeIfDamaged({.group = group});
    }
  }
  co_return status;
}

bool AllocationPool::CanFreeBlocks(uint64_t group) const {
  return !records_.IsInDamagedRecord(group) && !damage_.HasGroup(group);
}

Task<> AllocationPool::ExcludeIfDamaged(GroupSearch::Candidate candidate) {
  const uint64_t region = candidate.group / superblock_.groups_per_region;
  if (candidate.is_region_map && co_await IsRegionDamaged(runner_, region)) {
    CountBranch("allocator.region_excluded");
    damage_.AddRegion(region);
  } else if (!candidate.is_region_map && co_await IsGroupDamaged(runner_, candidate.group)) {
    CountBranch("allocator.group_excluded");
    damage_.AddGroup(candidate.group);
  }
}

}  // namespace diskbound
