#include "node/space/region_initialization.h"

namespace diskbound {
namespace {

// The first image of a group record is an intent whose two bodies are both empty groups. A delayed
// copy cannot erase later changes, because the sector never returns to its unformatted contents.
Task<Status> CreateEmptyGroups(TransactionRunner& runner, Transaction& transaction, uint64_t first,
                               uint64_t count, std::vector<SpaceCandidate>& candidates) {
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  CO_ASSIGN_OR_RETURN(
      const std::vector<RecordVersionPointer> versions,
      co_await runner.GetReader().ReadRange(superblock.GetGroupAddress(first), count));
  for (uint64_t index = count; index-- > 0;) {
    const Group group = {~(~BlockMask() << superblock.GetGroupRecordBlockCount(first + index))};
    // An intent in an unreadable sector could never be rolled back, and would fill the journal.
    if (versions[index]->is_unreadable) {
      CO_RETURN_IF_ERROR(versions[index]->Decode<Group>());
    }
    // A record that exists is left by an aborted attempt, or the region record is out of date.
    if (!versions[index]->Is<Group>()) {
      auto blank = std::make_shared<RecordVersion>(*versions[index]);
      blank->body = EncodeBody(group);
      transaction.Lock(transaction.Add(std::move(blank), /*is_cached=*/false)->address);
    }
    candidates.push_back({first + index, GetAvailableCount(first + index, group)});
  }
  co_return Status();
}

}  // namespace

SpaceCandidate MakeRegionMapCandidate(const Superblock& superblock, const RegionEntry& region) {
  return {.group = region.index * superblock.groups_per_region,
          .free_block_count = region.record.free_groups.count() * kBlocksPerGroup,
          .is_region_map = true};
}

Task<Result<std::vector<RegionEntry>>> ReadRegions(TransactionRunner& runner, DamageMap& damage,
                                                   uint64_t group_count, uint64_t first,
                                                   uint64_t max_count) {
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  const uint64_t size = superblock.groups_per_region;
  CO_ASSIGN_OR_RETURN(const std::vector<RecordVersionPointer> versions,
                      co_await runner.GetReader().ReadRange(
                          superblock.GetRegionAddress(first),
                          std::min(max_count, superblock.GetRegionCount(group_count) - first)));
  std::vector<RegionEntry> regions;
  for (uint64_t index = first; index < first + versions.size(); ++index) {
    if (const Result<Region> record = versions[index - first]->Decode<Region>()) {
      regions.push_back({index, std::min(size, group_count - index * size), *record});
    } else {
      damage.AddSkippedRecord();
    }
  }
  co_return regions;
}

Task<Result<std::vector<SpaceCandidate>>> InitializeGroups(TransactionRunner& runner,
                                                           RegionEntry& region,
                                                           uint32_t max_record_count) {
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  const uint64_t first_group = region.index * superblock.groups_per_region;
  Region record;
  uint32_t& next_index = record.initialized_group_count;
  const auto is_next_mapped = [&] { return IsMappedGroup(superblock, first_group + next_index); };
  std::vector<SpaceCandidate> candidates;
  CO_RETURN_IF_ERROR(co_await runner.Run([&](Transaction& transaction) -> Task<Status> {
    candidates.clear();
    // A cached `initialized_group_count` would reinitialize a corrupt group record.
    CO_ASSIGN_OR_RETURN(record, co_await LoadRegion(superblock, transaction, region.index));
    const uint32_t first_index = next_index;
    // A peer may have skipped the damaged group already.
    const bool has_advanced =
        std::exchange(region.record, record).initialized_group_count != first_index;
    if (region.IsInitialized() || (max_record_count == 0 && has_advanced)) {
      co_return Status();
    }
    while (next_index < region.group_count && !is_next_mapped() &&
           next_index - first_index < std::max(max_record_count, 1U)) {
      ++next_index;
    }
    if (max_record_count > 0 && next_index > first_index) {
      CO_RETURN_IF_ERROR(co_await CreateEmptyGroups(runner, transaction, first_group + first_index,
                                                    next_index - first_index, candidates));
    }
    for (; next_index < region.group_count && is_next_mapped(); ++next_index) {
      record.free_groups.set(next_index);
      record.unwritten_groups.set(next_index);
    }
    transaction.Write(superblock.GetRegionAddress(region.index), record);
    co_return Status();
  }));
  region.record = record;
  if (record.free_groups.any()) {
    candidates.insert(candidates.begin(), MakeRegionMapCandidate(superblock, region));
  }
  co_return candidates;
}

}  // namespace diskbound
