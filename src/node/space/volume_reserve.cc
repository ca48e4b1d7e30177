#include "node/space/volume_reserve.h"

#include "base/coverage.h"

namespace diskbound {
namespace {

// The lock reserve is the part of each group's volume reserve above this many free blocks.
constexpr uint64_t kLockReserveFloor = kGroupReserveSize / 2;

}  // namespace

// Takes only what is missing. Nodes start at different groups, so that they do not conflict.
Task<Status> VolumeReserve::RefillPool(uint64_t block_count) {
  const uint64_t group_count = std::min(monitor_.GetGroupCount(), kReserveGroupCount);
  for (uint64_t step = 0; reservations_.GetUnreservedCount() < block_count;) {
    if (step == group_count) {
      co_return MakeError(ENOSPC);
    }
    const std::vector<GroupSearch::Candidate> groups = {
        {.group = (slot_.GetValue() + step) % group_count}};
    CO_ASSIGN_OR_RETURN(const bool is_initialized,
                        co_await HasGroupRecord(runner_, groups.front().group));
    if (!is_initialized) {
      ++step;
      continue;
    }
    CO_ASSIGN_OR_RETURN(
        const uint64_t added_count,
        co_await pool_.Grow(groups, block_count - reservations_.GetUnreservedCount(),
                            /*uses_volume_reserve=*/true));
    step += added_count == 0 ? 1 : 0;
  }
  CountBranch("allocator.volume_reserve_used");
  co_return Status();
}

Task<Result<std::optional<BlockNumber>>> VolumeReserve::TakeLockBlock(BlockNumber previous_block) {
  Volume& volume = runner_.GetVolume();
  const uint64_t group_count = std::min(monitor_.GetGroupCount(), kReserveGroupCount);
  const uint64_t previous_group =
      previous_block != kNoBlock ? volume.GetSuperblock().GetGroup(previous_block) : group_count;
  const uint64_t first_group = previous_group < group_count
                                   ? previous_group
                                   : volume.GetRuntime().GenerateRandom(group_count);
  for (uint64_t step = 0; step < group_count; ++step) {
    const uint64_t group = (first_group + step) % group_count;
    CO_ASSIGN_OR_RETURN(const bool is_initialized, co_await HasGroupRecord(runner_, group));
    if (!is_initialized) {
      continue;
    }
    const uint64_t kept_count = group == previous_group ? 0 : kLockReserveFloor;
    const auto taken = co_await pool_.TakeFromBitmap(group, kept_count);
    if (IsDamage(taken)) {
      co_await pool_.GetRecords().ExcludeDamagedRecords();
      continue;
    }
    CO_ASSIGN_OR_RETURN(const std::optional<BlockNumber> block, taken);
    if (block) {
      CountBranch("allocator.lock_reserve_used");
      co_return block;
    }
  }
  co_return std::nullopt;
}

}  // namespace diskbound
