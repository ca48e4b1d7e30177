// Blocks for lists of advisory locks on a full volume. journal/locks-on-a-full-volume.md has the
// options.
#include "base/coverage.h"
#include "node/space/allocator.h"

namespace diskbound {
namespace {

// The lock reserve is the part of each group's volume reserve above this many free blocks.
constexpr uint64_t kLockReserveFloor = kGroupReserveSize / 2;

}  // namespace

// The block never becomes free in the pool. If another block took its role, that one would be
// freed into its own group afterwards, and the reserve would not recover.
Task<Result<std::optional<BlockNumber>>> AllocationPool::TakeFromBitmap(uint64_t group_index,
                                                                        uint64_t kept_count) {
  std::optional<BlockNumber> block;
  CO_RETURN_IF_ERROR(co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    block.reset();
    Edits edits = co_await BeginEdits(transaction);
    const RecordAddress address = superblock_.GetGroupAddress(group_index);
    CO_ASSIGN_OR_RETURN(Group group, co_await transaction.Read<Group>(address));
    std::optional<size_t> index = FindSegment(group_index);
    index = index ? index : FindUnusedRecord(edits, {});
    // A block can be published and freed again before this node learns of its own commit.
    const BlockMask free =
        index ? ~group.allocated & ~EditRecord(edits, *index).blocks : BlockMask();
    if (!index || free.count() <= kept_count) {
      co_return Status();
    }
    const size_t bit = free._Find_first();
    PoolRecord& pool = EditRecord(edits, *index);
    pool.group = group_index;
    pool.blocks.set(bit);
    group.allocated.set(bit);
    transaction.Write(address, group);
    block = superblock_.GetFirstBlock(group_index) + bit;
    co_return co_await WriteEdits(transaction, std::move(edits));
  }));
  co_return block;
}

Task<Result<BlockNumber>> Allocator::AllocateLockBlock(Transaction& transaction,
                                                       BlockNumber previous_block) {
  // A replacement frees as much as it takes.
  const ReserveAccess reserve_access =
      previous_block != kNoBlock ? ReserveAccess::kVolumeReserve : ReserveAccess::kNone;
  // ENOSPC takes a heartbeat round of all nodes, so it is not awaited on a volume that looks full.
  const auto has_free_space = [&] {
    const SpaceSummary summary = GetSummary();
    return summary.available_block_count > summary.pool_block_count;
  };
  const bool expects_space = CanReserve(1, ReserveAccess::kNone) || has_free_space();
  std::optional<Error> first_error;
  if (expects_space) {
    Result<BlockNumber> block = co_await AllocateBlock(transaction, ReserveAccess::kNone);
    if (!IsOutOfBlocks(block)) {
      co_return block;
    }
    first_error = std::move(block.error());
  }
  Volume& volume = runner_.GetVolume();
  const uint64_t group_count = std::min(group_count_, kReserveGroupCount);
  const uint64_t previous_group =
      previous_block != kNoBlock ? volume.GetSuperblock().GetGroup(previous_block) : group_count;
  const uint64_t first_group = previous_group < group_count
                                   ? previous_group
                                   : volume.GetRuntime().GenerateRandom(group_count);
  for (uint64_t step = 0; step < group_count; ++step) {
    const uint64_t group = (first_group + step) % group_count;
    CO_ASSIGN_OR_RETURN(const bool is_initialized, co_await IsGroupInitialized(runner_, group));
    if (!is_initialized) {
      continue;
    }
    const uint64_t kept_count = group == previous_group ? 0 : kLockReserveFloor;
    const auto taken = co_await pool_.TakeFromBitmap(group, kept_count);
    if (IsDamage(taken)) {
      co_await pool_.ExcludeDamagedRecords();
      continue;
    }
    CO_ASSIGN_OR_RETURN(const std::optional<BlockNumber> block, taken);
    if (block) {
      CountBranch("allocator.lock_reserve_used");
      ConsumeOrPutBack(transaction, *block);
      co_return *block;
    }
  }
  if (first_error && reserve_access == ReserveAccess::kNone) {
    co_return tl::unexpected(*first_error);
  }
  co_return co_await AllocateBlock(transaction, reserve_access);
}

}  // namespace diskbound
