#include "node/space/bitmap.h"

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {
namespace {

// A search that finds the hints wrong ignores them, so a failure here costs only time.
Task<> ClearFullHint(TransactionRunner& runner, uint64_t region) {
  const Result<Region> current = co_await runner.GetReader().ReadValue<Region>(
      runner.GetVolume().GetSuperblock().GetRegionAddress(region));
  if (current && current->is_full) {
    std::ignore = co_await SetRegionFull(runner, region, /*is_full=*/false);
  }
}

}  // namespace

Status AddBlocks(const Superblock& superblock, BlockNumber block, uint64_t count,
                 GroupMasks& masks) {
  if (block < superblock.GetFirstBlock(0)) {
    return ReportDamage(GetFirstSector(block), "a pointer leads outside the data area");
  }
  for (const BlockNumber end = block + count; block < end;) {
    const uint64_t group = superblock.GetGroup(block);
    const BlockNumber first = superblock.GetFirstBlock(group);
    if (block < first + superblock.GetGroupRecordBlockCount(group)) {
      return ReportDamage(GetFirstSector(block), "a pointer leads to a block of group records");
    }
    if (group / superblock.groups_per_region >= superblock.region_capacity) {
      return ReportDamage(GetFirstSector(block), "a pointer leads outside the data area");
    }
    BlockMask& mask = masks[group];
    for (; block < std::min(end, first + kBlocksPerGroup); ++block) {
      if (mask[block - first]) {
        return ReportDamage(GetFirstSector(block), "the block has two owners");
      }
      mask.set(block - first);
    }
  }
  return {};
}

void RemoveRuns(const Superblock& superblock, std::span<const BlockRun> runs, PoolRecord& pool) {
  const BlockNumber first = superblock.GetFirstBlock(pool.group);
  for (const BlockRun& run : runs) {
    for (BlockNumber block = std::max(run.block, first);
         block < std::min(run.GetEnd(), first + kBlocksPerGroup); ++block) {
      pool.blocks.reset(block - first);
    }
  }
}

Task<Status> FreeBlocks(TransactionRunner& runner, Transaction& transaction, GroupMasks masks) {
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  std::set<uint64_t> refilled_regions;
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(masks, 64, [&](auto& pair) -> Task<Status> {
    const auto& [index, mask] = pair;
    const RecordAddress address = superblock.GetGroupAddress(index);
    // A mask from a pool record has not passed AddBlocks.
    if (mask._Find_first() < superblock.GetGroupRecordBlockCount(index)) {
      co_return ReportDamage(address.sector, "a block of group records has another owner");
    }
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                        co_await transaction.Load(address, /*allows_cached=*/false));
    CO_ASSIGN_OR_RETURN(Group group, version->Decode<Group>());
    if ((group.allocated & mask) != mask) {
      // Not logged here: a transaction that raced with another one gets here too, and is retried.
      co_return MakeError(ErrorKind::kCorruption, "sector {} shows a block in use as free",
                          address.sector);
    }
    if (GetAvailableCount(index, group) == 0) {
      refilled_regions.insert(index / superblock.groups_per_region);
    }
    group.allocated &= ~mask;
    transaction.Write(address, group);
    co_return Status();
  }));
  transaction.OnEnd([&runner, refilled_regions](Transaction::AttemptResult result) {
    if (result == Transaction::AttemptResult::kCommitted) {
      for (const uint64_t region : refilled_regions) {
        runner.GetChannel().GetTasks().Spawn(ClearFullHint(runner, region));
      }
    }
  });
  co_return Status();
}

Task<Status> FreeUsedBlocks(TransactionRunner& runner, Transaction& transaction, GroupMasks masks) {
  for (const auto& [group, mask] : masks) {
    transaction.GetAllocationLog().usage.block_count -= static_cast<int64_t>(mask.count());
  }
  return FreeBlocks(runner, transaction, std::move(masks));
}

Task<Status> SetRegionFull(TransactionRunner& runner, uint64_t region, bool is_full) {
  const RecordAddress address = runner.GetVolume().GetSuperblock().GetRegionAddress(region);
  co_return co_await runner.Run([&](Transaction& transaction) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(Region record, co_await transaction.Read<Region>(address));
    if (std::exchange(record.is_full, is_full) != is_full) {
      transaction.Write(address, record);
    }
    co_return Status();
  });
}

Task<Result<uint64_t>> ReleaseOrQuarantinePool(TransactionRunner& runner, SlotIndex slot,
                                               Incarnation owner, const Journal& journal,
                                               bool releases) {
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  CO_ASSIGN_OR_RETURN(const std::vector<RecordVersionPointer> versions,
                      co_await runner.GetReader().ReadRange(superblock.GetPoolAddress(slot, 0),
                                                            superblock.pool_record_count));
  uint64_t block_count = 0;
  const auto release_or_count = [&](const RecordVersionPointer& version) -> Task<Status> {
    // The delayed commit of an interrupted release must not land after the count is taken.
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer resolved,
                        co_await runner.ResolvePendingIntent(version));
    CO_ASSIGN_OR_RETURN(PoolRecord seen, resolved->Decode<PoolRecord>());
    if (seen.owner != owner || seen.blocks.none()) {
      co_return Status();
    }
    RemoveRuns(superblock, journal.consumed_runs, seen);
    if (!releases && seen.blocks.any()) {
      block_count += seen.blocks.count();
      co_return Status();
    }
    co_return co_await runner.Run([&](Transaction& transaction) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const PoolRecord pool,
                          co_await transaction.Read<PoolRecord>(version->address));
      // Another recoverer may have been faster, and the slot may have a new owner.
      if (pool.owner != owner) {
        CountBranch("recovery.pool_already_released");
        co_return Status();
      }
      transaction.Write(version->address, PoolRecord());
      co_return co_await FreeBlocks(runner, transaction, {{seen.group, seen.blocks}});
    });
  };
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(versions, 16, [&](const auto& version) -> Task<Status> {
        const Status status = co_await release_or_count(version);
        if (!IsDamage(status)) {
          co_return status;
        }
        CountBranch("recovery.damaged_pool_record_kept");
        PoolRecord kept = DecodeBody<PoolRecord>(version->body).value_or(PoolRecord());
        RemoveRuns(superblock, journal.consumed_runs, kept);
        block_count += std::max<size_t>(kept.blocks.count(), 1);
        co_return Status();
      }));
  co_return block_count;
}

Task<Result<uint64_t>> ReadGroupCount(Volume& volume, uint64_t known_count) {
  const Result<StoredRecord<VolumeRecord>> record =
      co_await volume.ReadPlainRecord<VolumeRecord>(Superblock::GetVolumeAddress());
  if (IsDamage(record)) {
    co_return known_count;
  }
  CO_RETURN_IF_ERROR(record);
  co_return record->value.group_count;
}

Task<Result<bool>> IsGroupInitialized(TransactionRunner& runner, uint64_t group) {
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  const Result<Region> region = co_await runner.GetReader().ReadValue<Region>(
      superblock.GetRegionAddress(group / superblock.groups_per_region));
  if (IsDamage(region)) {
    co_return false;
  }
  CO_RETURN_IF_ERROR(region);
  co_return group % superblock.groups_per_region < region->initialized_group_count;
}

}  // namespace diskbound
