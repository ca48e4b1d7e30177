#include "node/space/group_search.h"

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {
namespace {

// How many records a search reads at a time.
constexpr uint64_t kRegionsPerSlice = 256;
constexpr uint64_t kGroupsPerScan = 256;

template <typename Sequence>
void Shuffle(Runtime& runtime, Sequence& elements) {
  for (size_t count = elements.size(); count > 1; --count) {
    std::swap(elements[count - 1], elements[runtime.GenerateRandom(count)]);
  }
}

}  // namespace

Task<Result<std::vector<GroupSearch::Candidate>>> GroupSearch::Find(uint64_t block_count,
                                                                    size_t max_group_count,
                                                                    bool trusts_hints) {
  if (candidates_.empty()) {
    CO_RETURN_IF_ERROR(co_await FindCandidates(trusts_hints));
  }
  co_return TakeCandidates(block_count, max_group_count);
}

Task<Status> GroupSearch::ScanNextRegion(uint64_t end_region) {
  if (regions_.empty()) {
    Volume& volume = runner_.GetVolume();
    const uint64_t region = volume.GetRuntime().GenerateRandom(
        std::min(end_region, volume.GetSuperblock().GetRegionCount(group_count_)));
    CO_RETURN_IF_ERROR(co_await ReadRegionSlice(region / kRegionsPerSlice, /*trusts_hints=*/true));
  }
  std::erase_if(regions_, [](const RegionEntry& region) {
    return region.record.initialized_group_count == 0;
  });
  if (!regions_.empty()) {
    CO_RETURN_IF_ERROR(co_await AddCandidates(regions_.front()));
    regions_.pop_front();
  }
  co_return Status();
}

// A group that large files share becomes whole only if one gap stays free until the other file is
// deleted, so the smaller gap is left alone. A group of small files never becomes whole, so it is
// kept nearly full. See journal/region-maps.md.
Task<Result<std::vector<GroupSearch::Candidate>>> GroupSearch::FindReusableGroups() {
  constexpr int kMaxRegionCount = 2;
  constexpr size_t kMinLargeRunSize = 48;
  constexpr size_t kMinLargeFreeCount = 400;
  constexpr size_t kMinSmallRunCount = 8;
  constexpr size_t kMinSmallFreeCount = 100;
  candidates_.clear();
  // Another slice could repeat a region.
  for (int count = 0; count < kMaxRegionCount && (count == 0 || !regions_.empty()); ++count) {
    CO_RETURN_IF_ERROR(co_await ScanNextRegion());
  }
  std::vector<Candidate> found;
  for (Candidate candidate : std::exchange(candidates_, {})) {
    const size_t free_count = candidate.free_block_count;
    const bool has_large_runs = free_count >= candidate.free_run_count * kMinLargeRunSize;
    candidate.is_for_large_files = has_large_runs && free_count >= kMinLargeFreeCount;
    const bool is_for_small_files =
        candidate.free_run_count >= kMinSmallRunCount && free_count >= kMinSmallFreeCount;
    if (!candidate.is_region_map && (candidate.is_for_large_files || is_for_small_files)) {
      found.push_back(candidate);
    }
  }
  std::ranges::sort(found, std::greater(), &Candidate::free_block_count);
  co_return found;
}

Task<Result<std::vector<GroupSearch::Candidate>>> GroupSearch::FindPartialGroups(
    uint64_t block_count, size_t max_group_count, uint64_t end_region) {
  if (candidates_.empty()) {
    CO_RETURN_IF_ERROR(co_await ScanNextRegion(end_region));
  }
  std::erase_if(candidates_, [](const Candidate& candidate) {
    return candidate.is_region_map || candidate.free_block_count < kBlocksPerGroup / 2;
  });
  Shuffle(runner_.GetRuntime(), candidates_);
  co_return TakeCandidates(block_count, max_group_count);
}

std::vector<GroupSearch::Candidate> GroupSearch::TakeCandidates(uint64_t block_count,
                                                                size_t max_group_count) {
  std::vector<Candidate> found;
  while (!candidates_.empty() && block_count > 0 && found.size() < max_group_count) {
    block_count -= std::min<uint64_t>(block_count, candidates_.back().free_block_count);
    found.push_back(candidates_.back());
    candidates_.pop_back();
  }
  return found;
}

Task<Status> GroupSearch::FindCandidates(bool trusts_hints) {
  CO_RETURN_IF_ERROR(co_await ScanQueuedRegions(trusts_hints));
  if (!candidates_.empty()) {
    co_return Status();
  }
  Volume& volume = runner_.GetVolume();
  CO_ASSIGN_OR_RETURN(group_count_, co_await ReadGroupCount(volume, group_count_));
  const uint64_t slice_count =
      (volume.GetSuperblock().GetRegionCount(group_count_) + kRegionsPerSlice - 1) /
      kRegionsPerSlice;
  const uint64_t first_slice = volume.GetRuntime().GenerateRandom() >> 1;
  for (uint64_t step = 0; step < slice_count && candidates_.empty(); ++step) {
    CO_RETURN_IF_ERROR(co_await ReadRegionSlice((first_slice + step) % slice_count, trusts_hints));
    CO_RETURN_IF_ERROR(co_await ScanQueuedRegions(trusts_hints));
  }
  co_return Status();
}

Task<Status> GroupSearch::ReadRegionSlice(uint64_t slice, bool trusts_hints) {
  CO_ASSIGN_OR_RETURN(const std::vector<RegionEntry> regions,
                      co_await ReadRegions(runner_, damage_, group_count_, slice * kRegionsPerSlice,
                                           kRegionsPerSlice));
  std::ranges::copy_if(regions, std::back_inserter(regions_), [&](const RegionEntry& region) {
    return !region.record.is_full || !trusts_hints;
  });
  Shuffle(runner_.GetVolume().GetRuntime(), regions_);
  co_return Status();
}

Task<Status> GroupSearch::ScanQueuedRegions(bool trusts_hints) {
  while (candidates_.empty() && !regions_.empty()) {
    if (!regions_.front().IsInitialized()) {
      CO_RETURN_IF_ERROR(co_await ExtendFirstRegion(/*may_skip_group=*/!trusts_hints));
      continue;
    }
    std::vector<RegionEntry> batch;
    for (uint64_t count = 0;
         count < kGroupsPerScan && !regions_.empty() && regions_.front().IsInitialized();) {
      count += batch.emplace_back(regions_.front()).group_count;
      regions_.pop_front();
    }
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        batch, 32, [&](const RegionEntry& region) { return ScanRegion(region); }));
    // Setting and clearing `is_full` costs two transactions, so only a scan without a result sets
    // it.
    if (candidates_.empty()) {
      CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
          batch, 8, [&](const RegionEntry& region) { return MarkFull(region); }));
    }
    // Each group costs the same compare-and-writes whatever it yields, so the nearly full ones are
    // left until nothing better is found.
    size_t best_count = 0;
    for (const Candidate& candidate : candidates_) {
      best_count = std::clamp<size_t>(candidate.free_block_count, best_count, kBlocksPerGroup);
    }
    std::erase_if(candidates_, [&](const Candidate& candidate) {
      return candidate.free_block_count * 2 < best_count;
    });
    Shuffle(runner_.GetVolume().GetRuntime(), candidates_);
  }
  co_return Status();
}

Task<Status> GroupSearch::ExtendFirstRegion(bool may_skip_group) {
  Result<std::vector<Candidate>> initialized = co_await InitializeGroups(runner_, regions_.front());
  if (IsDamage(initialized)) {
    initialized = co_await InitializeGroups(runner_, regions_.front(), /*max_record_count=*/1);
  }
  if (IsDamage(initialized)) {
    damage_.AddSkippedRecord();
  }
  // Only in place of ENOSPC: the group stays without a record until a repair, even if the error
  // was transient.
  if (IsDamage(initialized) && may_skip_group) {
    CountBranch("allocator.group_left_uninitialized");
    initialized = co_await InitializeGroups(runner_, regions_.front(), /*max_record_count=*/0);
  }
  const RegionEntry entry = regions_.front();
  if (IsDamage(initialized)) {
    regions_.pop_front();
    co_return (co_await AddCandidates(entry)).map([](size_t /*count*/) {});
  }
  CO_ASSIGN_OR_RETURN(candidates_, std::move(initialized));
  if (!candidates_.empty() && entry.IsInitialized()) {
    std::ranges::rotate(regions_, regions_.begin() + 1);
  }
  co_return Status();
}

Task<Status> GroupSearch::SetHint(uint64_t region, bool is_full) {
  const Status status = co_await SetRegionFull(runner_, region, is_full);
  co_return IsDamage(status) ? Status() : status;
}

Task<Result<size_t>> GroupSearch::AddCandidates(RegionEntry region) {
  const Superblock& superblock = runner_.GetVolume().GetSuperblock();
  const uint64_t first = region.index * superblock.groups_per_region;
  // The maps change often, and say which sectors hold group records.
  if (first + region.group_count > kFirstMappedGroup && region.group_count > 1) {
    const Result<Region> current =
        co_await runner_.GetReader().ReadValue<Region>(superblock.GetRegionAddress(region.index));
    if (IsDamage(current)) {
      damage_.AddRegion(region.index);
    } else {
      CO_ASSIGN_OR_RETURN(region.record, current);
    }
  }
  size_t count = 0;
  if (region.record.free_groups.any() && !damage_.HasRegion(region.index)) {
    candidates_.push_back(MakeRegionMapCandidate(superblock, region));
    ++count;
  }
  while (region.group_count > 0 && !region.record.HasGroupRecord(region.group_count - 1)) {
    --region.group_count;
  }
  if (region.group_count == 0) {
    co_return count;
  }
  CO_ASSIGN_OR_RETURN(const std::vector<RecordVersionPointer> versions,
                      co_await runner_.GetReader().ReadRange(superblock.GetGroupAddress(first),
                                                             region.group_count));
  for (uint64_t index = 0; index < versions.size(); ++index) {
    if (!region.record.HasGroupRecord(index)) {
      continue;
    }
    const Result<Group> group = versions[index]->Decode<Group>();
    if (!group) {
      damage_.AddSkippedRecord();
    }
    if (const uint64_t available_count =
            group && !damage_.HasGroup(first + index)
                ? GetAvailableCount(first + index, *group, damage_.GetBlocks(first + index))
                : 0;
        available_count > 0) {
      candidates_.push_back({.group = first + index,
                             .free_block_count = available_count,
                             .free_run_count = GetRunCount(~group->allocated)});
      ++count;
    }
  }
  co_return count;
}

Task<Status> GroupSearch::ScanRegion(const RegionEntry& region) {
  CO_ASSIGN_OR_RETURN(const size_t count, co_await AddCandidates(region));
  if (count > 0 && region.record.is_full) {
    CountBranch("allocator.region_hint_corrected");
    co_return co_await SetHint(region.index, /*is_full=*/false);
  }
  co_return Status();
}

Task<Status> GroupSearch::MarkFull(RegionEntry region) {
  if (std::exchange(region.record.is_full, true)) {
    co_return Status();
  }
  CountBranch("allocator.region_marked_full");
  CO_RETURN_IF_ERROR(co_await SetHint(region.index, /*is_full=*/true));
  // A node that frees a block looks at the hint afterwards, so one of the two sees the other.
  co_return co_await ScanRegion(region);
}

}  // namespace diskbound
