#include "node/space/region_search.h"

namespace diskbound {
namespace {

constexpr uint64_t kRegionsPerSample = 64;
constexpr uint64_t kMaxSampleCount = 4;
// Each region costs a compare-and-write, and can conflict.
constexpr size_t kMaxRegionsPerRefill = 4;
// Regions with this many whole groups rank equally, so that nodes choose different ones.
constexpr uint64_t kAmpleGroupCount = 64;

uint64_t CountWholeGroups(const Superblock& superblock, const RegionEntry& region) {
  const uint64_t last_group = region.index * superblock.groups_per_region + region.group_count - 1;
  return region.record.free_groups.count() +
         (!region.IsInitialized() && IsMappedGroup(superblock, last_group)
              ? region.group_count - region.record.initialized_group_count
              : 0);
}

}  // namespace

Task<Result<std::vector<RegionEntry>>> RegionSearch::SampleRegions(uint64_t block_count,
                                                                   uint64_t group_count) {
  const Superblock& superblock = runner_.GetVolume().GetSuperblock();
  Runtime& runtime = runner_.GetRuntime();
  const uint64_t sample_count =
      (superblock.GetRegionCount(group_count) - 1) / kRegionsPerSample + 1;
  const uint64_t first_sample = runtime.GenerateRandom(sample_count);
  // By the number of whole groups and a random number.
  std::map<std::pair<uint64_t, uint64_t>, RegionEntry, std::greater<>> ranking;
  uint64_t found_count = 0;
  for (uint64_t step = 0;
       step < std::min(sample_count, kMaxSampleCount) && found_count < block_count; ++step) {
    CO_ASSIGN_OR_RETURN(
        const std::vector<RegionEntry> regions,
        co_await ReadRegions(runner_, damage_, group_count,
                             (first_sample + step) % sample_count * kRegionsPerSample,
                             kRegionsPerSample));
    for (const RegionEntry& region : regions) {
      if (const uint64_t count = CountWholeGroups(superblock, region);
          count > 0 && !damage_.HasRegion(region.index)) {
        ranking[{std::min(count, kAmpleGroupCount), runtime.GenerateRandom()}] = region;
        found_count += count * kBlocksPerGroup;
      }
    }
  }
  if (ranking.empty()) {
    next_sample_time_ = runtime.Now() + superblock.GetHeartbeatInterval();
  }
  std::vector<RegionEntry> regions;
  for (const auto& [rank, region] : ranking) {
    if (regions.size() < kMaxRegionsPerRefill) {
      regions.push_back(region);
    }
  }
  co_return regions;
}

Task<Result<std::vector<SpaceCandidate>>> RegionSearch::FindRegions(uint64_t block_count,
                                                                    uint64_t group_count) {
  std::vector<SpaceCandidate> found;
  const auto add_candidate = [&](SpaceCandidate candidate) {
    const uint64_t count = std::min<uint64_t>(block_count, candidate.free_block_count);
    if (count > 0 && std::ranges::count(found, candidate.group, &SpaceCandidate::group) == 0) {
      remainder_ = found.emplace_back(candidate);
      remainder_.free_block_count -= count;
      block_count -= count;
    }
  };
  add_candidate(remainder_);
  if (block_count == 0) {
    co_return found;
  }
  CO_ASSIGN_OR_RETURN(std::vector<RegionEntry> regions,
                      co_await SampleRegions(block_count, group_count));
  for (RegionEntry& region : regions) {
    if (block_count > 0 && !region.IsInitialized()) {
      // GroupSearch gets past a damaged group record.
      if (const auto result = co_await InitializeGroups(runner_, region); !IsDamage(result)) {
        CO_RETURN_IF_ERROR(result);
      }
    }
    add_candidate(MakeRegionMapCandidate(runner_.GetVolume().GetSuperblock(), region));
  }
  co_return found;
}

}  // namespace diskbound
