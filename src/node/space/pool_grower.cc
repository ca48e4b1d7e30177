#include "node/space/pool_grower.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

constexpr size_t kMaxGroupsPerRefill = 16;

}  // namespace

uint64_t PoolGrower::GetRefillSize() const {
  const uint64_t target = size_policy_.GetTargetSize();
  return reservations_.GetShortfall() + target -
         std::min(target, reservations_.GetUnreservedCount());
}

bool PoolGrower::CanTakeWholeGroups() const {
  return monitor_.GetGroupCount() > kFirstMappedGroup &&
         size_policy_.GetShareSize() >= kBlocksPerGroup;
}

bool PoolGrower::IsVolumeNearlyFull() const {
  // With more than this fraction free, enough partly free groups become whole by themselves.
  constexpr uint64_t kFreeSpaceDivisor = 8;
  return size_policy_.GetAvailableCount() < monitor_.GetCapacity() / kFreeSpaceDivisor;
}

uint64_t PoolGrower::GetLowWatermark() const {
  const uint64_t watermark = size_policy_.GetLowWatermark();
  if (!CanTakeWholeGroups() || !IsVolumeNearlyFull()) {
    return watermark;
  }
  return watermark +
         std::min(pool_.GetFragmentCount(), (size_policy_.GetTargetSize() - watermark) / 3);
}

Task<Result<bool>> PoolGrower::GrowUnlessFull() {
  if (IsSearchFutile(monitor_.GetSummary())) {
    co_return false;
  }
  co_return co_await GrowPool(/*trusts_hints=*/true);
}

Task<Result<bool>> PoolGrower::GrowPool(bool trusts_hints) {
  if (records_.GetUnusedRecordCount() == 0) {
    co_return reservations_.GetShortfall() == 0 ? true
                                                : co_await GrowWithoutUnusedRecord(trusts_hints);
  }
  const uint64_t count = GetRefillSize();
  if (count == 0) {
    co_return true;
  }
  if (CanTakeWholeGroups() && (IsVolumeNearlyFull() || !region_search_.HasFailedRecently())) {
    CO_ASSIGN_OR_RETURN(const bool has_grown, co_await GrowFromRegionMaps(count));
    if (has_grown) {
      co_return true;
    }
  }
  CO_ASSIGN_OR_RETURN(
      const std::vector<GroupSearch::Candidate> groups,
      co_await search_.Find(
          count, std::clamp<size_t>(records_.GetUnusedRecordCount(), 1, kMaxGroupsPerRefill),
          trusts_hints));
  if (groups.empty()) {
    co_return false;
  }
  // The rest of the last group costs no more compare-and-writes, and leaves no fragment behind.
  CO_RETURN_IF_ERROR(
      co_await pool_.Grow(groups, count + std::min(size_policy_.GetShareSize(), kBlocksPerGroup)));
  co_return true;
}

Task<Result<std::vector<GroupSearch::Candidate>>> PoolGrower::SelectPartialGroups(
    uint64_t block_count, size_t max_group_count) {
  constexpr size_t kMaxSmallFileGroupCount = 4;
  // Twice the expected use, because small files split a whole group once the fragments run out.
  uint64_t fragment_target = 2 * size_policy_.GetSmallFileSize();
  uint64_t fragment_count = pool_.GetFragmentCount();
  std::vector<GroupSearch::Candidate> selected;
  if (!IsVolumeNearlyFull()) {
    if (fragment_count >= fragment_target) {
      co_return selected;
    }
    co_return co_await search_.FindPartialGroups(
        std::min(block_count, fragment_target - fragment_count),
        std::min(kMaxSmallFileGroupCount, max_group_count), region_search_.GetEndRegion());
  }
  CO_ASSIGN_OR_RETURN(const std::vector<GroupSearch::Candidate> groups,
                      co_await search_.FindReusableGroups());
  // Covers a burst of small files.
  constexpr uint64_t kMinFragmentTarget = 2 * kBlocksPerGroup;
  fragment_target =
      std::max(fragment_target, std::min(kMinFragmentTarget, size_policy_.GetTargetSize() / 4));
  for (const GroupSearch::Candidate& group : groups) {
    if (block_count == 0 || selected.size() == std::min(max_group_count, kMaxGroupsPerRefill)) {
      break;
    }
    if (!group.is_for_large_files) {
      if (fragment_count >= fragment_target) {
        continue;
      }
      fragment_count += group.free_block_count;
    }
    selected.push_back(group);
    block_count -= std::min<uint64_t>(block_count, group.free_block_count);
  }
  co_return selected;
}

Task<Result<bool>> PoolGrower::GrowFromRegionMaps(uint64_t block_count) {
  // Peers can empty the maps between a search and the transaction.
  constexpr int kMaxSearchCount = 3;
  for (int search_count = 0; search_count < kMaxSearchCount; ++search_count) {
    const size_t unused_count = records_.GetUnusedRecordCount();
    CO_ASSIGN_OR_RETURN(std::vector<GroupSearch::Candidate> candidates,
                        co_await SelectPartialGroups(block_count, unused_count));
    uint64_t partial_count = 0;
    for (const GroupSearch::Candidate& candidate : candidates) {
      partial_count += candidate.free_block_count;
    }
    const uint64_t missing_count =
        region_search_.HasFailedRecently() ? 0 : block_count - std::min(block_count, partial_count);
    const uint64_t whole_count =
        kBlocksPerGroup * std::min((missing_count + kBlocksPerGroup - 1) / kBlocksPerGroup,
                                   unused_count - candidates.size());
    CO_ASSIGN_OR_RETURN(const std::vector<GroupSearch::Candidate> regions,
                        co_await region_search_.FindRegions(whole_count));
    candidates.insert(candidates.end(), regions.begin(), regions.end());
    if (candidates.empty()) {
      break;
    }
    CO_ASSIGN_OR_RETURN(const uint64_t added_count,
                        co_await pool_.Grow(candidates, partial_count + whole_count));
    if (added_count < whole_count) {
      region_search_.DiscardRemainder();
    }
    if (added_count > 0) {
      co_return true;
    }
  }
  co_return false;
}

Task<Result<std::vector<GroupSearch::Candidate>>> PoolGrower::FindOwnGroups() {
  const std::vector<uint64_t> groups = records_.GetGroups();
  std::vector<GroupSearch::Candidate> candidates;
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(groups, groups.size(), [&](uint64_t group) -> Task<Status> {
        bool has_record = !IsMappedGroup(runner_.GetVolume().GetSuperblock(), group);
        if (!has_record) {
          CO_ASSIGN_OR_RETURN(has_record, co_await HasGroupRecord(runner_, group));
        }
        if (has_record) {
          candidates.push_back({.group = group});
        }
        co_return Status();
      }));
  co_return candidates;
}

// Every step adds more blocks than it gives up, so the steps cannot cycle.
Task<Result<bool>> PoolGrower::GrowWithoutUnusedRecord(bool trusts_hints) {
  CountBranch("allocator.pool_records_exhausted");
  CO_ASSIGN_OR_RETURN(const std::vector<GroupSearch::Candidate> own_groups,
                      co_await FindOwnGroups());
  CO_ASSIGN_OR_RETURN(const uint64_t added_count, co_await pool_.Grow(own_groups, GetRefillSize()));
  if (added_count > 0) {
    co_return true;
  }
  CO_ASSIGN_OR_RETURN(std::vector<GroupSearch::Candidate> groups,
                      co_await search_.Find(UINT64_MAX, kMaxGroupsPerRefill, trusts_hints));
  if (groups.empty()) {
    co_return false;
  }
  std::ranges::sort(groups, std::greater(), &GroupSearch::Candidate::free_block_count);
  // Other writers keep some records in use, so a demand can rely on only half of them.
  if (groups.front().free_block_count * runner_.GetVolume().GetSuperblock().pool_record_count / 2 <
      reservations_.GetShortfall() + reservations_.GetUnreservedCount()) {
    ++fragmented_search_count_;
  }
  const Duration timeout = runner_.GetVolume().GetSuperblock().GetHeartbeatInterval();
  for (Backoff backoff(runner_.GetVolume());
       records_.GetUnusedRecordCount() == 0 && reservations_.GetShortfall() > 0;) {
    CO_ASSIGN_OR_RETURN(const bool is_evicted, co_await pool_.EvictGroup(std::min<uint64_t>(
                                                   groups.front().free_block_count - 1,
                                                   reservations_.GetUnreservedCount())));
    if (is_evicted) {
      CountBranch("allocator.group_evicted");
    } else if (reservations_.IsPoolIdle()) {
      CountBranch("allocator.pool_limit_reached");
      ++pool_limit_count_;
      co_return reservations_.GetUnreservedCount() > 0;
    } else if (backoff.GetElapsedTime() > timeout) {
      // Slow commits are no shortage of space, so signaling pressure would only add load.
      co_return AwaitsCommits(monitor_.GetSummary());
    } else {
      request_commits_();
      CO_RETURN_IF_ERROR(co_await backoff.Wait());
    }
  }
  CO_RETURN_IF_ERROR(co_await pool_.Grow(groups, GetRefillSize()));
  co_return true;
}

Task<Result<bool>> PoolGrower::GrowPastDamagedGroups(bool trusts_hints) {
  for (;;) {
    const size_t damaged_count = damage_.GetGroupCount();
    CO_ASSIGN_OR_RETURN(const bool has_grown, co_await GrowPool(trusts_hints));
    if (!has_grown || reservations_.GetShortfall() == 0 ||
        damage_.GetGroupCount() == damaged_count || damaged_count >= kDamagedGroupCacheSize) {
      co_return has_grown;
    }
  }
}

// On a small volume, a search costs little and also finds what damaged counters hide.
bool PoolGrower::IsSearchFutile(const SpaceSummary& summary) const {
  constexpr uint64_t kMaxSmallRegionCount = 1024;
  // The node's own usage in `summary` is more recent than its heartbeat.
  const uint64_t pool_block_count =
      summary.pool_block_count - std::min(summary.pool_block_count, summary.own_pool_block_count) +
      records_.GetUnconsumedCount();
  return runner_.GetSuperblock().GetRegionCount(monitor_.GetGroupCount()) > kMaxSmallRegionCount &&
         summary.available_block_count <= pool_block_count;
}

bool PoolGrower::HasShortfallAndDamage() const {
  return reservations_.GetShortfall() > 0 &&
         (damage_.GetGroupCount() > 0 || !records_.GetDamagedIndexes().empty());
}

bool PoolGrower::AwaitsCommits(const SpaceSummary& summary) const {
  return records_.GetUnusedRecordCount() == 0 && !drain_.HasRuns() && !reservations_.IsPoolIdle() &&
         summary.available_block_count >= summary.pool_block_count + reservations_.GetShortfall();
}

uint64_t PoolGrower::GetDamagedBlockCount(const SpaceSummary& summary) const {
  if (!damage_.HasDamagedRecord() && records_.GetDamagedIndexes().empty()) {
    return 0;
  }
  const uint64_t block_count = summary.available_block_count + pool_.GetUnusableCount();
  return block_count - std::min<uint64_t>(block_count, summary.pool_block_count);
}

Task<> PoolGrower::RetryDamagedRecords() {
  damage_.ClearGroups();
  co_await records_.RestoreRepairedRecords();
}

}  // namespace diskbound
