#include "node/reclamation/deferred_orphans.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/reclamation/orphan_size.h"

namespace diskbound {

Duration DeferredOrphans::GetMaxDelay() const {
  // So few nodes rarely conflict.
  constexpr int64_t kMaxUndelayedNodeCount = 3;
  constexpr int64_t kMaxIntervalCount = 60;
  const int64_t node_count = std::ranges::count_if(
      membership_.GetTable(),
      [](const SlotEntry& slot) { return IsLive(slot) && slot.value.orphan_count > 0; });
  return runner_.GetVolume().GetSuperblock().GetHeartbeatInterval() *
         std::clamp<int64_t>(node_count - kMaxUndelayedNodeCount, 0, kMaxIntervalCount);
}

size_t DeferredOrphans::GetMaxCount() const {
  return runner_.GetVolume().GetSuperblock().orphan_record_count * OrphanQueue::kCapacity / 4;
}

Task<> DeferredOrphans::DeferSmallOrphans(std::vector<QueuedOrphan>& orphans, bool expects_more) {
  constexpr size_t kConcurrency = 32;
  const Duration max_delay = GetMaxDelay();
  const bool awaits_batch =
      expects_more && orphans.size() < OrphanQueue::kCapacity / 2 && !membership_.IsUnderPressure();
  const Duration min_delay =
      awaits_batch ? runner_.GetVolume().GetTiming().orphan_batch_delay : Duration::zero();
  if (max_delay == Duration::zero() && !awaits_batch) {
    co_return;
  }
  Runtime& runtime = runner_.GetRuntime();
  const std::vector<QueuedOrphan> candidates = std::exchange(orphans, {});
  std::ignore = co_await ForEachConcurrently(
      candidates, kConcurrency, [&](const QueuedOrphan& orphan) -> Task<Status> {
        uint64_t block_count = kBlocksPerGroup;
        if (orphan.slot == membership_.GetSlotIndex()) {
          block_count =
              (co_await ReadOrphanBlockCount(runner_.GetReader(), orphan.inode, kBlocksPerGroup))
                  .value_or(kBlocksPerGroup);
        }
        if (block_count >= kBlocksPerGroup) {
          orphans.push_back(orphan);
          co_return Status();
        }
        if (orphans_.empty()) {
          due_time_ = runtime.Now() +
                      std::max(min_delay, Duration(runtime.GenerateRandom(max_delay.count() + 1)));
        }
        CountBranch("reclaimer.orphan_deferred");
        orphans_.push_back(orphan);
        block_count_ += block_count;
        co_return Status();
      });
}

std::vector<QueuedOrphan> DeferredOrphans::TakeDueOrphans(uint64_t free_share) {
  Runtime& runtime = runner_.GetRuntime();
  // A wait for space lasts a lease period. If all nodes released at once, they would conflict.
  const Duration max_urgent_delay = runner_.GetVolume().GetTiming().max_urgent_release_delay;
  if (membership_.IsUnderUrgentPressure() && due_time_ > runtime.Now() + max_urgent_delay) {
    due_time_ = runtime.Now() + Duration(runtime.GenerateRandom(max_urgent_delay.count()));
  }
  if (runtime.Now() < due_time_ && block_count_ < free_share / 2 &&
      orphans_.size() <= GetMaxCount()) {
    return {};
  }
  block_count_ = 0;
  return std::exchange(orphans_, {});
}

}  // namespace diskbound
