// Returns free blocks to the thin pool behind the LUN.
#pragma once

#include "base/trim_protocol.h"
#include "node/space/space_monitor.h"
#include "node/space/stray_write_drain.h"

namespace diskbound {

// An unmap can land late, like a plain write. So it covers only taken blocks of this incarnation's
// pool, which nobody else gets before a fence or a drain.
class SpaceTrimmer {
 public:
  SpaceTrimmer(TransactionRunner& runner, AllocationPool& pool,
               const ReservationTracker& reservations, DamageMap& damage, StrayWriteDrain& drain,
               SpaceMonitor& monitor, const PoolSizePolicy& size_policy)
      : runner_(runner),
        pool_(pool),
        reservations_(reservations),
        damage_(damage),
        drain_(drain),
        monitor_(monitor),
        size_policy_(size_policy),
        mutex_(runner.GetRuntime(), 1) {}

  // Works on at most one region, for about a heartbeat interval at most.
  Task<Result<trim_protocol::Step>> TrimFreeSpace(uint64_t first_group);

 private:
  // Returns the groups of `region` from `first_group` on that are worth an unmap, in order.
  Task<Result<std::vector<SpaceCandidate>>> FindFreeGroups(const RegionEntry& region,
                                                           uint64_t first_group);
  // Returns the number of unmapped sectors.
  Task<Result<uint64_t>> TrimGroups(std::span<const SpaceCandidate> groups);
  // Unmaps the granules within the range, and returns the number of their sectors.
  Task<Result<uint64_t>> UnmapBlocks(BlockNumber first_block, BlockNumber end_block);
  // Returns how many groups of `batch` precede the one in which its last, incomplete granule
  // starts. The result is positive.
  [[nodiscard]] size_t CountFinishedGroups(std::span<const SpaceCandidate> batch) const;

  TransactionRunner& runner_;
  AllocationPool& pool_;
  const ReservationTracker& reservations_;
  DamageMap& damage_;
  StrayWriteDrain& drain_;
  SpaceMonitor& monitor_;
  const PoolSizePolicy& size_policy_;
  // Concurrent trims would add up to more than the limit on pool records.
  Semaphore mutex_;
};

}  // namespace diskbound
