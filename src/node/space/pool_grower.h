// Chooses the groups from which the pool takes more blocks.
#pragma once

#include "node/space/commit_request.h"
#include "node/space/pool_size_policy.h"
#include "node/space/region_search.h"
#include "node/space/space_monitor.h"
#include "node/space/stray_write_drain.h"

namespace diskbound {

// One call at a time. `trusts_hints` is as for GroupSearch::Find.
class PoolGrower {
 public:
  PoolGrower(TransactionRunner& runner, AllocationPool& pool, DamageMap& damage,
             const ReservationTracker& reservations, const PoolSizePolicy& size_policy,
             const SpaceMonitor& monitor, const StrayWriteDrain& drain,
             CommitRequest request_commits)
      : runner_(runner),
        pool_(pool),
        records_(pool.GetRecords()),
        damage_(damage),
        reservations_(reservations),
        size_policy_(size_policy),
        monitor_(monitor),
        drain_(drain),
        request_commits_(std::move(request_commits)),
        search_(runner, damage, monitor.GetGroupCount()),
        region_search_(runner, damage, monitor) {}

  // Takes one step toward the shortfall plus the target size. Returns false if no group has a free
  // block that the pool can hold, now or after this node's commits.
  Task<Result<bool>> GrowPool(bool trusts_hints);
  // Like GrowPool with hints, unless the last heartbeats show that the volume is full.
  Task<Result<bool>> GrowUnlessFull();
  // Repeats GrowPool while that finds more damaged groups and a shortfall remains.
  Task<Result<bool>> GrowPastDamagedGroups(bool trusts_hints);
  // Makes the next GrowPool try the excluded groups and pool records again.
  Task<> RetryDamagedRecords();

  // Returns PoolSizePolicy::GetLowWatermark(), or more on a nearly full volume, so that a refill
  // starts before large files take the blocks that are intended for small ones.
  [[nodiscard]] uint64_t GetLowWatermark() const;
  [[nodiscard]] bool HasNoUnusedRecord() const { return records_.GetUnusedRecordCount() == 0; }
  // Whether the region table is large, and `summary` shows no free block outside the pools.
  [[nodiscard]] bool IsSearchFutile(const SpaceSummary& summary) const;
  // Whether a request lacks blocks while a group or a pool record is excluded.
  [[nodiscard]] bool HasShortfallAndDamage() const;
  // Whether `summary` shows enough free blocks, but every pool record is used until commits end.
  [[nodiscard]] bool AwaitsCommits(const SpaceSummary& summary) const;
  // The available blocks of `summary` that no pool can use, or 0 if no record was found damaged.
  [[nodiscard]] uint64_t GetDamagedBlockCount(const SpaceSummary& summary) const;
  // How often GrowPool has found free blocks that an idle pool has no record for.
  [[nodiscard]] uint64_t GetPoolLimitCount() const { return pool_limit_count_; }
  // How often GrowPool has found only groups so small that a busy pool may never hold the demand.
  [[nodiscard]] uint64_t GetFragmentedSearchCount() const { return fragmented_search_count_; }

 private:
  [[nodiscard]] uint64_t GetRefillSize() const;
  [[nodiscard]] bool CanTakeWholeGroups() const;
  [[nodiscard]] bool IsVolumeNearlyFull() const;
  // Returns groups with bitmaps that have up to about `block_count` free blocks. They are for small
  // files, and on a nearly full volume also for large ones.
  Task<Result<std::vector<GroupSearch::Candidate>>> SelectPartialGroups(uint64_t block_count,
                                                                        size_t max_group_count);
  // Takes about `block_count` blocks: those of SelectPartialGroups, and whole groups for the rest.
  // Returns false if it has got none.
  Task<Result<bool>> GrowFromRegionMaps(uint64_t block_count);
  // Returns the pool's groups that have a bitmap.
  Task<Result<std::vector<GroupSearch::Candidate>>> FindOwnGroups();
  Task<Result<bool>> GrowWithoutUnusedRecord(bool trusts_hints);

  TransactionRunner& runner_;
  AllocationPool& pool_;
  PoolRecords& records_;
  DamageMap& damage_;
  const ReservationTracker& reservations_;
  const PoolSizePolicy& size_policy_;
  const SpaceMonitor& monitor_;
  const StrayWriteDrain& drain_;
  CommitRequest request_commits_;
  GroupSearch search_;
  RegionSearch region_search_;
  uint64_t pool_limit_count_ = 0;
  uint64_t fragmented_search_count_ = 0;
};

}  // namespace diskbound
