#include "node/space/region_map.h"

#include "base/coverage.h"

namespace diskbound {

Task<Result<Region>> LoadRegion(const Superblock& superblock, Transaction& transaction,
                                uint64_t region) {
  CO_ASSIGN_OR_RETURN(
      const RecordVersionPointer version,
      co_await transaction.Load(superblock.GetRegionAddress(region), /*allows_cached=*/false));
  co_return version->Decode<Region>();
}

Task<Result<Group>> LoadOrCreateGroup(TransactionRunner& runner, Transaction& transaction,
                                      uint64_t group) {
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  const RecordAddress address = superblock.GetGroupAddress(group);
  // Peers change groups often, but the cache is current after a wait for this node's own change.
  RecordVersionPointer version = transaction.GetAttempt() > 0 && transaction.AllowsCachedRecords()
                                     ? runner.GetReader().FindCachedRecord(address)
                                     : nullptr;
  const bool is_cached = version &&
                         version->stamp.incarnation == runner.GetJournal().GetIncarnation() &&
                         DecodeBody<Group>(version->body).value_or(Group()).allocated.any();
  if (!IsMappedGroup(superblock, group)) {
    CO_ASSIGN_OR_RETURN(version, co_await transaction.Load(address, is_cached));
    co_return version->Decode<Group>();
  }
  if (!is_cached) {
    CO_ASSIGN_OR_RETURN(version, co_await runner.ReadResolvedRecord(address));
  }
  if (version->body.empty()) {
    // An abort leaves this body, which must not pass for the group's record.
    auto unwritten = std::make_shared<RecordVersion>(*version);
    unwritten->body = EncodeBody(Tombstone());
    version = std::move(unwritten);
  }
  version = transaction.Add(std::move(version), is_cached);
  if (const auto record = DecodeBody<Group>(version->body); record && record->allocated.any()) {
    co_return *record;
  }
  const uint64_t region_index = group / superblock.groups_per_region;
  CO_ASSIGN_OR_RETURN(Region region, co_await LoadRegion(superblock, transaction, region_index));
  if (region.unwritten_groups[group % superblock.groups_per_region]) {
    CountBranch("allocator.group_record_created");
    region.unwritten_groups.reset(group % superblock.groups_per_region);
    transaction.Write(superblock.GetRegionAddress(region_index), region);
    co_return Group{~BlockMask()};
  }
  // A peer may have created the record between the two reads, which is no damage.
  CO_ASSIGN_OR_RETURN(const RecordVersionPointer current,
                      co_await runner.GetReader().Read(address));
  if (!version->Is<Group>() && current->image != version->image) {
    co_return MakeError(ErrorKind::kConflict);
  }
  co_return version->Decode<Group>();
}

Task<Result<std::vector<uint64_t>>> TakeWholeGroups(const Superblock& superblock,
                                                    Transaction& transaction, uint64_t first_group,
                                                    size_t max_count) {
  const uint64_t region = first_group / superblock.groups_per_region;
  const size_t first_index = first_group % superblock.groups_per_region;
  CO_ASSIGN_OR_RETURN(Region record, co_await LoadRegion(superblock, transaction, region));
  RegionMap& free_groups = record.free_groups;
  std::vector<uint64_t> groups;
  for (size_t index = (free_groups >> first_index << first_index)._Find_first();
       index < free_groups.size() && groups.size() < max_count;
       index = free_groups._Find_next(index)) {
    const uint64_t group = region * superblock.groups_per_region + index;
    if (index >= std::min(record.initialized_group_count, superblock.groups_per_region) ||
        !IsMappedGroup(superblock, group)) {
      co_return ReportDamage(superblock.GetRegionAddress(region).sector,
                             "the region's map has a group that cannot be in it");
    }
    free_groups.reset(index);
    groups.push_back(group);
  }
  if (!groups.empty()) {
    CountBranch("allocator.whole_groups_taken");
    transaction.Write(superblock.GetRegionAddress(region), record);
  }
  co_return groups;
}

Task<Status> FreeWholeGroups(const Superblock& superblock, Transaction& transaction,
                             std::span<const uint64_t> groups) {
  const uint64_t region = groups.front() / superblock.groups_per_region;
  CO_ASSIGN_OR_RETURN(Region record, co_await LoadRegion(superblock, transaction, region));
  for (const uint64_t group : groups) {
    CHECK(IsMappedGroup(superblock, group) && group / superblock.groups_per_region == region);
    const size_t index = group % superblock.groups_per_region;
    if (index >= record.initialized_group_count || record.free_groups[index]) {
      // Not logged here: a transaction that raced with another one gets here too, and is retried.
      co_return MakeError(ErrorKind::kCorruption, "sector {} shows a group in use as free",
                          superblock.GetRegionAddress(region).sector);
    }
    record.free_groups.set(index);
  }
  CountBranch("allocator.whole_groups_freed");
  record.is_full = false;
  transaction.Write(superblock.GetRegionAddress(region), record);
  co_return Status();
}

Task<Result<bool>> HasGroupRecord(TransactionRunner& runner, uint64_t group) {
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  const Result<Region> region = co_await runner.GetReader().ReadValue<Region>(
      superblock.GetRegionAddress(group / superblock.groups_per_region));
  if (IsDamage(region)) {
    co_return false;
  }
  CO_RETURN_IF_ERROR(region);
  co_return region->HasGroupRecord(group % superblock.groups_per_region);
}

}  // namespace diskbound
