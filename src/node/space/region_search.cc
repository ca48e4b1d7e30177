#include "node/space/region_search.h"

namespace diskbound {
namespace {

constexpr uint64_t kRegionsPerSample = 64;
// Before an extension, and if there is no further region.
constexpr uint64_t kMaxPreferredSampleCount = 32;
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

// The regions that a refill would use.
class RegionSearch::Ranking {
 public:
  void AddRegion(const RegionEntry& region, uint64_t group_count, uint64_t random_number) {
    regions_[{std::min(group_count, kAmpleGroupCount), random_number}] = {region, group_count};
    if (regions_.size() > kMaxRegionsPerRefill) {
      regions_.erase(std::prev(regions_.end()));
    }
  }
  [[nodiscard]] uint64_t CountBlocks() const {
    uint64_t group_count = 0;
    for (const auto& [rank, pair] : regions_) {
      group_count += pair.second;
    }
    return group_count * kBlocksPerGroup;
  }
  [[nodiscard]] std::vector<RegionEntry> ListRegions() const {
    std::vector<RegionEntry> regions;
    regions.reserve(regions_.size());
    for (const auto& [rank, pair] : regions_) {
      regions.push_back(pair.first);
    }
    return regions;
  }

 private:
  // Each region with its number of whole groups.
  std::map<std::pair<uint64_t, uint64_t>, std::pair<RegionEntry, uint64_t>, std::greater<>>
      regions_;
};

Task<Status> RegionSearch::ReadSample(uint64_t first, uint64_t end, Ranking& ranking) {
  CO_ASSIGN_OR_RETURN(const std::vector<RegionEntry> regions,
                      co_await ReadRegions(runner_, damage_, monitor_.GetGroupCount(), first,
                                           std::min(end - first, kRegionsPerSample)));
  last_sample_ = first / kRegionsPerSample;
  for (const RegionEntry& region : regions) {
    if (const uint64_t count = CountWholeGroups(runner_.GetSuperblock(), region);
        count > 0 && !damage_.HasRegion(region.index)) {
      ranking.AddRegion(region, count, runner_.GetRuntime().GenerateRandom());
    }
  }
  co_return Status();
}

Task<Status> RegionSearch::SampleBelow(uint64_t end, uint64_t block_count, Ranking& ranking) {
  const uint64_t sample_count = (end - 1) / kRegionsPerSample + 1;
  const uint64_t first_sample = last_sample_;
  if (first_sample < sample_count) {
    CO_RETURN_IF_ERROR(co_await ReadSample(first_sample * kRegionsPerSample, end, ranking));
  }
  const bool can_extend = end < runner_.GetSuperblock().GetRegionCount(monitor_.GetGroupCount());
  const uint64_t step_count =
      std::min(sample_count, can_extend ? kMaxPreferredSampleCount : kMaxSampleCount);
  const uint64_t offset = runner_.GetRuntime().GenerateRandom(sample_count);
  // Equal distances, because files that are deleted together leave adjacent regions free.
  for (uint64_t step = 0; step < step_count && ranking.CountBlocks() < block_count; ++step) {
    const uint64_t sample = (offset + step * sample_count / step_count) % sample_count;
    if (sample != first_sample) {
      CO_RETURN_IF_ERROR(co_await ReadSample(sample * kRegionsPerSample, end, ranking));
    }
  }
  // Samples can miss free regions, so extensions would otherwise add up.
  if (step_count < sample_count && last_sample_ != first_sample &&
      ranking.CountBlocks() >= block_count) {
    extended_end_ -= std::min(extended_end_, kRegionsPerSample);
  }
  co_return Status();
}

Task<Result<std::vector<RegionEntry>>> RegionSearch::SampleRegions(uint64_t block_count) {
  const Superblock& superblock = runner_.GetSuperblock();
  const uint64_t region_count = superblock.GetRegionCount(monitor_.GetGroupCount());
  Ranking ranking;
  uint64_t end = GetEndRegion();
  CO_RETURN_IF_ERROR(co_await SampleBelow(end, block_count, ranking));
  for (uint64_t distance = monitor_.GetMinRegionCount();
       end < region_count && ranking.CountBlocks() * 2 < block_count; distance *= 2) {
    const uint64_t previous_end = std::exchange(end, std::min(end + distance, region_count));
    extended_end_ = end;
    CO_RETURN_IF_ERROR(
        co_await ReadSample(end - std::min(end - previous_end, kRegionsPerSample), end, ranking));
  }
  if (ranking.CountBlocks() == 0) {
    next_sample_time_ = runner_.GetRuntime().Now() + superblock.GetHeartbeatInterval();
  }
  co_return ranking.ListRegions();
}

Task<Result<std::vector<SpaceCandidate>>> RegionSearch::FindRegions(uint64_t block_count) {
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
  CO_ASSIGN_OR_RETURN(std::vector<RegionEntry> regions, co_await SampleRegions(block_count));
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
