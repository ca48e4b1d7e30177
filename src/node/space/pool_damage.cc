// How an AllocationPool avoids the blocks and records that the device refuses.
// journal/damaged-space.md has the options.
#include "base/coverage.h"
#include "node/space/allocation_pool.h"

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
                        co_await transaction.Load(address, false));
    CO_ASSIGN_OR_RETURN(value, version->Decode<Body>());
    transaction.Lock(address);
    co_return is_expected(value) ? Status() : MakeError(ErrorKind::kCorruption);
  }));
  co_return value;
}

}  // namespace

uint64_t AllocationPool::GetUnusableCount() const {
  uint64_t count = 0;
  for (const size_t index : damaged_indexes_) {
    count += segments_[index].free.count();
  }
  return count;
}

void AllocationPool::Retire(BlockRun run) {
  if (runner_.GetChannel().IsRevoked()) {
    return;
  }
  CountBranch("allocator.block_retired");
  const uint64_t group = superblock_.GetGroup(run.block);
  Segment& segment = segments_[FindSegment(group).value()];
  for (BlockNumber block = run.block; block < run.GetEnd(); ++block) {
    const size_t bit = block - superblock_.GetFirstBlock(group);
    segment.retired.set(bit);
    damage_.AddBlock(group, bit);
  }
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

bool AllocationPool::CanFreeBlocks(size_t index) const {
  return !damaged_indexes_.contains(index) && !damage_.HasGroup(segments_[index].record.group);
}

Task<> AllocationPool::ProbePoolRecord(size_t index) {
  const Result<PoolRecord> pool = co_await ProbeRecord<PoolRecord>(
      runner_, superblock_.GetPoolAddress(slot_, index), mutex_,
      [&](const PoolRecord& current) { return current.blocks == segments_[index].record.blocks; });
  if (pool) {
    damaged_indexes_.erase(index);
  } else if (IsDamage(pool)) {
    CountBranch("allocator.window_record_excluded");
    damaged_indexes_.insert(index);
  }
  segments_[index].is_suspect = false;
}

Task<bool> AllocationPool::ExcludeDamagedRecords() {
  bool has_suspect = false;
  for (size_t index = 0; index < segments_.size(); ++index) {
    if (segments_[index].is_suspect) {
      has_suspect = true;
      co_await ProbePoolRecord(index);
    }
  }
  co_return has_suspect || !damaged_indexes_.empty();
}

Task<> AllocationPool::RestoreRepairedRecords() {
  for (const size_t index : std::set(damaged_indexes_)) {
    co_await ProbePoolRecord(index);
  }
}

Task<> AllocationPool::ExcludeGroupIfDamaged(uint64_t group) {
  if (IsDamage(co_await ProbeRecord<Group>(runner_, superblock_.GetGroupAddress(group), mutex_,
                                           [](const Group& /*current*/) { return true; }))) {
    CountBranch("allocator.group_excluded");
    damage_.AddGroup(group);
  }
}

}  // namespace diskbound
