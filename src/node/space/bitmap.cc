#include "node/space/bitmap.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/volume/volume_record.h"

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

// A group that has become full may need ClearFullHint, which only another attempt arranges.
std::optional<Bytes> RebaseFree(uint64_t index, const BlockMask& mask,
                                const RecordVersion& current) {
  const std::optional<Group> group = DecodeBody<Group>(current.body);
  if (!group || (mask & ~group->allocated).any() || GetAvailableCount(index, *group) == 0) {
    return std::nullopt;
  }
  return EncodeBody(Group{group->allocated & ~mask});
}

// Adds the cached record of the group `index` to `transaction` and returns its value, if one of
// this node's last transactions has written it and `mask` is allocated. A peer's change since then
// causes a conflict.
std::optional<Group> AddOwnGroupRecord(TransactionRunner& runner, Transaction& transaction,
                                       uint64_t index, const BlockMask& mask) {
  // Nodes that take turns at a file free blocks in each other's groups.
  constexpr uint64_t kMaxLaterTransactionCount = 2;
  const JournalWriter& journal = runner.GetJournal();
  const RecordVersionPointer cached =
      runner.GetReader().FindCachedRecord(runner.GetSuperblock().GetGroupAddress(index));
  if (!cached || !transaction.AllowsCachedRecords() ||
      cached->stamp.incarnation != journal.GetIncarnation() ||
      cached->stamp.sequence + kMaxLaterTransactionCount < journal.GetLastSequence()) {
    return std::nullopt;
  }
  const std::optional<Group> group = DecodeBody<Group>(cached->body);
  if (!group || (group->allocated & mask) != mask) {
    return std::nullopt;
  }
  return DecodeBody<Group>(transaction.Add(cached, /*is_cached=*/true)->body);
}

Task<Status> FreeInRegion(TransactionRunner& runner, Transaction& transaction, uint64_t region,
                          GroupMasks masks, bool allows_cached) {
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  std::vector<uint64_t> whole_groups;
  for (const auto& [index, mask] : masks) {
    if (mask.all() && IsMappedGroup(superblock, index)) {
      whole_groups.push_back(index);
    }
  }
  for (const uint64_t index : whole_groups) {
    masks.erase(index);
  }
  bool may_be_marked_full = false;
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(masks, 64, [&](auto& pair) -> Task<Status> {
    const auto& [index, mask] = pair;
    CO_ASSIGN_OR_RETURN(const Group previous, co_await FreeInGroupRecord(runner, transaction, index,
                                                                         mask, allows_cached));
    may_be_marked_full |= GetAvailableCount(index, previous) == 0;
    // Refills look in the maps first, and would rather extend the preferred regions.
    if (previous.allocated == mask && IsMappedGroup(superblock, index)) {
      CountBranch("allocator.empty_group_moved_to_map");
      transaction.Write(superblock.GetGroupAddress(index), Group{~BlockMask()});
      whole_groups.push_back(index);
    }
    co_return Status();
  }));
  if (!whole_groups.empty()) {
    co_return co_await FreeWholeGroups(superblock, transaction, whole_groups);
  }
  if (may_be_marked_full) {
    transaction.OnEnd([&runner, region](Transaction::AttemptResult result) {
      if (result == Transaction::AttemptResult::kCommitted) {
        runner.GetChannel().GetTasks().Spawn(ClearFullHint(runner, region));
      }
    });
  }
  co_return Status();
}

}  // namespace

uint64_t CountBlocks(const GroupMasks& masks) {
  uint64_t count = 0;
  for (const auto& [group, mask] : masks) {
    count += mask.count();
  }
  return count;
}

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

Task<Result<Group>> FreeInGroupRecord(TransactionRunner& runner, Transaction& transaction,
                                      uint64_t index, BlockMask mask, bool allows_cached) {
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  const RecordAddress address = superblock.GetGroupAddress(index);
  // A mask from a pool record has not passed AddBlocks.
  if (mask._Find_first() < superblock.GetGroupRecordBlockCount(index)) {
    co_return ReportDamage(address.sector, "a block of group records has another owner");
  }
  std::optional<Group> known =
      allows_cached ? AddOwnGroupRecord(runner, transaction, index, mask) : std::nullopt;
  if (!known) {
    CO_ASSIGN_OR_RETURN(known, co_await LoadOrCreateGroup(runner, transaction, index));
  }
  const Group& group = *known;
  if ((group.allocated & mask) != mask) {
    // Not logged here: a transaction that raced with another one gets here too, and is retried.
    co_return MakeError(ErrorKind::kCorruption, "sector {} shows a block in use as free",
                        address.sector);
  }
  transaction.WriteCommutative(address, EncodeBody(Group{group.allocated & ~mask}),
                               std::bind_front(RebaseFree, index, mask));
  co_return group;
}

Task<Status> FreeBlocks(TransactionRunner& runner, Transaction& transaction, GroupMasks masks,
                        bool allows_cached) {
  std::map<uint64_t, GroupMasks> masks_by_region;
  for (const auto& [group, mask] : masks) {
    masks_by_region[group / runner.GetVolume().GetSuperblock().groups_per_region][group] = mask;
  }
  co_return co_await ForEachConcurrently(masks_by_region, 64, [&](auto& pair) {
    return FreeInRegion(runner, transaction, pair.first, std::move(pair.second), allows_cached);
  });
}

Task<Status> FreeUsedBlocks(TransactionRunner& runner, Transaction& transaction, GroupMasks masks) {
  transaction.GetAllocationLog().usage.block_count -= static_cast<int64_t>(CountBlocks(masks));
  return FreeBlocks(runner, transaction, std::move(masks));
}

Task<Status> SetRegionFull(TransactionRunner& runner, uint64_t region, bool is_full) {
  const RecordAddress address = runner.GetVolume().GetSuperblock().GetRegionAddress(region);
  co_return co_await runner.Run([&](Transaction& transaction) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(Region record, co_await transaction.Read<Region>(address));
    if (std::exchange(record.is_full, is_full) != is_full &&
        (!is_full || record.free_groups.none())) {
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
    CO_ASSIGN_OR_RETURN(const PoolRecord seen, resolved->Decode<PoolRecord>());
    if (seen.owner != owner) {
      co_return Status();
    }
    const GroupMasks unconsumed = GetPoolBlocks(superblock, seen, journal.consumed_runs);
    if (!releases && !unconsumed.empty()) {
      block_count += CountBlocks(unconsumed);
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
      co_return co_await FreeBlocks(runner, transaction, unconsumed);
    });
  };
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(versions, 16, [&](const auto& version) -> Task<Status> {
        const Status status = co_await release_or_count(version);
        if (!IsDamage(status)) {
          co_return status;
        }
        CountBranch("recovery.damaged_pool_record_kept");
        const PoolRecord kept = DecodeBody<PoolRecord>(version->body).value_or(PoolRecord());
        block_count += std::max<uint64_t>(
            CountBlocks(GetPoolBlocks(superblock, kept, journal.consumed_runs)), 1);
        co_return Status();
      }));
  co_return block_count;
}

Task<Result<uint64_t>> ReadGroupCount(Volume& volume, uint64_t known_count) {
  Result<VolumeRecord> record =
      (co_await volume.ReadPlainRecord<VolumeRecord>(Superblock::GetVolumeAddress()))
          .map([](const StoredRecord<VolumeRecord>& stored) { return stored.value; });
  if (IsDamage(record)) {
    record = co_await ReadVolumeRecord(volume);
  }
  if (IsDamage(record)) {
    co_return known_count;
  }
  CO_RETURN_IF_ERROR(record);
  co_return std::max(known_count, record->group_count);
}

Task<bool> IsGroupDamaged(TransactionRunner& runner, uint64_t group) {
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  if (IsMappedGroup(superblock, group) &&
      co_await IsRegionDamaged(runner, group / superblock.groups_per_region)) {
    co_return true;
  }
  co_return IsDamage(co_await runner.Run([&](Transaction& transaction) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const Group record, co_await LoadOrCreateGroup(runner, transaction, group));
    transaction.Write(superblock.GetGroupAddress(group), record);
    co_return Status();
  }));
}

Task<bool> IsRegionDamaged(TransactionRunner& runner, uint64_t region) {
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  co_return IsDamage(co_await runner.Run([&](Transaction& transaction) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await LoadRegion(superblock, transaction, region));
    transaction.Lock(superblock.GetRegionAddress(region));
    co_return Status();
  }));
}

Task<Status> FreeUsedBlock(TransactionRunner& runner, Transaction& transaction, BlockNumber block) {
  GroupMasks masks;
  CO_RETURN_IF_ERROR(AddBlocks(runner.GetSuperblock(), block, 1, masks));
  --transaction.GetAllocationLog().usage.block_count;
  co_return co_await FreeBlocks(runner, transaction, std::move(masks), /*allows_cached=*/true);
}

}  // namespace diskbound
