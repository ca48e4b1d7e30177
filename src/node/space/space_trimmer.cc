#include "node/space/space_trimmer.h"

#include "base/coverage.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

constexpr uint64_t kSectorsPerGroup = kBlocksPerGroup * kSectorsPerBlock;

// Returns the number of sectors that precede `sector` in its granule.
uint64_t GetOffsetInGranule(UnmapGranularity granularity, SectorNumber sector) {
  const uint64_t size = granularity.sector_count;
  return (sector.GetValue() + size - (granularity.alignment % size)) % size;
}

}  // namespace

Task<Result<trim_protocol::Step>> SpaceTrimmer::TrimFreeSpace(uint64_t first_group) {
  constexpr uint64_t kRegionsPerRead = 256;
  // Unmaps with an unknown outcome keep their records, and half of the records end the incarnation.
  constexpr uint32_t kRecordDivisor = 4;
  Volume& volume = runner_.GetVolume();
  const Superblock& superblock = volume.GetSuperblock();
  if (volume.GetDevice().GetMaxUnmapSectorCount() == 0) {
    co_return MakeError(ENOTSUP);
  }
  const uint32_t max_record_count = std::max(superblock.pool_record_count / kRecordDivisor, 1U);
  // A granule can start anywhere in a batch's first group.
  if (volume.GetDevice().GetUnmapGranularity().sector_count >
      std::max(max_record_count - 1, 1U) * kSectorsPerGroup) {
    co_return MakeError(ERANGE);
  }
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  CO_RETURN_IF_ERROR(co_await monitor_.ReadSummary());
  trim_protocol::Step step = {monitor_.GetGroupCount(), monitor_.GetGroupCount()};
  // Peers could get ENOSPC while this node holds more than its share.
  const size_t max_group_count =
      std::min<uint64_t>(max_record_count, size_policy_.GetShareSize() / kBlocksPerGroup);
  if (first_group >= step.group_count || max_group_count == 0) {
    co_return step;
  }
  const uint64_t first_region = first_group / superblock.groups_per_region;
  CO_ASSIGN_OR_RETURN(
      const std::vector<RegionEntry> regions,
      co_await ReadRegions(runner_, damage_, step.group_count, first_region, kRegionsPerRead));
  const auto region = std::ranges::find_if(
      regions, [](const RegionEntry& entry) { return entry.record.initialized_group_count > 0; });
  const uint64_t end_region =
      region == regions.end() ? first_region + kRegionsPerRead : region->index + 1;
  step.next_group = std::min(step.group_count, end_region * superblock.groups_per_region);
  if (region == regions.end()) {
    co_return step;
  }
  CO_ASSIGN_OR_RETURN(const std::vector<SpaceCandidate> groups,
                      co_await FindFreeGroups(*region, first_group));
  const Instant deadline = volume.GetRuntime().Now() + superblock.GetHeartbeatInterval();
  Backoff backoff(volume, /*max_factor=*/1);
  for (std::span rest = groups; !rest.empty();) {
    if (drain_.HasRuns()) {
      co_return MakeError(EBUSY);
    }
    if (rest.size() < groups.size() && volume.GetRuntime().Now() > deadline) {
      step.next_group = rest.front().group;
      break;
    }
    const size_t count =
        std::min({rest.size(), max_group_count, pool_.GetRecords().GetUnusedRecordCount()});
    if (count == 0) {
      CO_ASSIGN_OR_RETURN(const bool is_evicted,
                          co_await pool_.EvictGroup(reservations_.GetUnreservedCount()));
      if (!is_evicted) {
        CO_RETURN_IF_ERROR(co_await backoff.Wait());
      }
      continue;
    }
    CO_ASSIGN_OR_RETURN(const uint64_t sector_count, co_await TrimGroups(rest.first(count)));
    step.unmapped_size += sector_count * kSectorSize;
    rest = rest.subspan(count < rest.size() ? CountFinishedGroups(rest.first(count)) : count);
  }
  co_return step;
}

size_t SpaceTrimmer::CountFinishedGroups(std::span<const SpaceCandidate> batch) const {
  const UnmapGranularity granularity = runner_.GetVolume().GetDevice().GetUnmapGranularity();
  // A second pass over a group would count its complete granules twice.
  if (granularity.sector_count <= kSectorsPerGroup) {
    return batch.size();
  }
  const uint64_t end_group = batch.back().group + 1;
  const uint64_t offset = GetOffsetInGranule(
      granularity, GetFirstSector(runner_.GetSuperblock().GetFirstBlock(end_group)));
  const size_t count = std::ranges::count_if(batch, [&](const SpaceCandidate& candidate) {
    return (end_group - candidate.group - 1) * kSectorsPerGroup >= offset;
  });
  return count > 0 ? count : batch.size();
}

Task<Result<std::vector<SpaceCandidate>>> SpaceTrimmer::FindFreeGroups(const RegionEntry& region,
                                                                       uint64_t first_group) {
  // Each run costs a command, and most arrays free no less than 64 KiB.
  constexpr size_t kMinMeanRunSize = 16;
  const Superblock& superblock = runner_.GetSuperblock();
  const uint64_t first = region.index * superblock.groups_per_region;
  CO_ASSIGN_OR_RETURN(const std::vector<RecordVersionPointer> versions,
                      co_await runner_.GetReader().ReadRange(superblock.GetGroupAddress(first),
                                                             region.group_count));
  std::vector<SpaceCandidate> groups;
  for (uint64_t group = std::max(first, first_group); group < first + versions.size(); ++group) {
    const uint64_t index = group - first;
    if (IsMappedGroup(superblock, group) && region.record.free_groups[index]) {
      groups.push_back({.group = group, .is_region_map = true});
    } else if (region.record.HasGroupRecord(index)) {
      const Result<Group> record = versions[index]->Decode<Group>();
      if (record && GetAvailableCount(group, *record) >=
                        kMinMeanRunSize * std::max<size_t>(GetRunCount(~record->allocated), 1)) {
        groups.push_back({.group = group});
      }
    }
  }
  co_return groups;
}

Task<Result<uint64_t>> SpaceTrimmer::TrimGroups(std::span<const SpaceCandidate> groups) {
  const Superblock& superblock = runner_.GetSuperblock();
  CO_ASSIGN_OR_RETURN(GroupMasks taken, co_await pool_.TakeFromGroups(groups));
  std::vector<BlockRun> runs;
  for (const auto& [group, mask] : taken) {
    std::ranges::copy(ConvertToRuns(mask, superblock.GetFirstBlock(group)),
                      std::back_inserter(runs));
  }
  uint64_t sector_count = 0;
  Status status;
  for (std::span rest = runs; status && !rest.empty();) {
    size_t count = 1;
    while (count < rest.size() && rest[count].block == rest[count - 1].GetEnd()) {
      ++count;
    }
    status = (co_await UnmapBlocks(rest.front().block, rest[count - 1].GetEnd()))
                 .map([&](uint64_t unmapped_count) { sector_count += unmapped_count; });
    if (HasErrorKind(status, ErrorKind::kUnknownOutcome)) {
      CountBranch("allocator.unmap_unknown");
      for (const BlockRun& run : rest.first(count)) {
        const uint64_t group = superblock.GetGroup(run.block);
        taken[group] &= ~ConvertToMask(superblock, {&run, 1}, group);
        drain_.AddRun(run);
      }
    }
    rest = rest.subspan(count);
  }
  std::erase_if(taken, [](const auto& pair) { return pair.second.none(); });
  CO_RETURN_IF_ERROR(co_await pool_.FreeOrPutBack(std::move(taken)));
  co_return status.map([&] { return sector_count; });
}

Task<Result<uint64_t>> SpaceTrimmer::UnmapBlocks(BlockNumber first_block, BlockNumber end_block) {
  const BlockDevice& device = runner_.GetVolume().GetDevice();
  const UnmapGranularity granularity = device.GetUnmapGranularity();
  const uint64_t granule_size = granularity.sector_count;
  uint64_t max_count = device.GetMaxUnmapSectorCount();
  max_count -= max_count > granule_size ? max_count % granule_size : 0;
  SectorNumber first = GetFirstSector(first_block);
  first += (granule_size - GetOffsetInGranule(granularity, first)) % granule_size;
  const SectorNumber end = GetFirstSector(end_block);
  const uint64_t count = first < end ? (end - first) / granule_size * granule_size : 0;
  for (uint64_t offset = 0; offset < count; offset += max_count) {
    CO_RETURN_IF_ERROR(
        co_await runner_.GetChannel().Unmap(first + offset, std::min(count - offset, max_count)));
  }
  co_return count;
}

}  // namespace diskbound
