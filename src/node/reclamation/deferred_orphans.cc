#include "node/reclamation/deferred_orphans.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/reclamation/merge_rule.h"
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
  // The fewer nodes delete, the less a merge saves. The limit lets one wait for a takeover.
  const Duration merge_timeout = 2 * std::min(max_delay, runner_.GetSuperblock().lease_period);
  const std::vector<QueuedOrphan> candidates = std::exchange(orphans, {});
  std::ignore = co_await ForEachConcurrently(
      candidates, kConcurrency, [&](const QueuedOrphan& orphan) -> Task<Status> {
        std::optional<Inode> inode;
        if (orphan.slot == membership_.GetSlotIndex()) {
          inode = co_await ReadOrphanHint(runner_.GetReader(), orphan.inode);
        }
        const uint64_t block_count =
            inode ? GetOrphanBlockCount(*inode, kBlocksPerGroup) : kBlocksPerGroup;
        if (block_count >= kBlocksPerGroup) {
          orphans.push_back(orphan);
          co_return Status();
        }
        if (orphans_.empty()) {
          due_time_ = runtime.Now() +
                      std::max(min_delay, Duration(runtime.GenerateRandom(max_delay.count() + 1)));
        }
        CountBranch("reclaimer.orphan_deferred");
        orphans_.push_back({orphan, block_count});
        if (max_delay > Duration::zero() && IsMergeable(*inode)) {
          orphans_.back().merge_deadline = runtime.Now() + merge_timeout;
        }
        block_count_ += block_count;
        co_return Status();
      });
}

std::vector<QueuedOrphan> DeferredOrphans::TakeDueOrphans(uint64_t free_share) {
  Runtime& runtime = runner_.GetRuntime();
  // A wait for space lasts a lease period. If all nodes released at once, they would conflict.
  const Duration max_urgent_delay = runner_.GetVolume().GetTiming().max_urgent_release_delay;
  const bool is_urgent = membership_.IsUnderUrgentPressure();
  if (is_urgent && due_time_ > runtime.Now() + max_urgent_delay) {
    due_time_ = runtime.Now() + Duration(runtime.GenerateRandom(max_urgent_delay.count()));
  }
  const bool is_excessive = block_count_ >= free_share / 2 || orphans_.size() > GetMaxCount();
  if (runtime.Now() < due_time_ && !is_excessive) {
    return {};
  }
  const bool takes_all = is_excessive || is_urgent;
  if (AwaitsMerge() && !takes_all) {
    due_time_ = runtime.Now() + Duration(runtime.GenerateRandom(GetMaxDelay().count() + 1));
  }
  return TakeOrphans(
      [&](size_t index) { return takes_all || orphans_[index].merge_deadline <= runtime.Now(); });
}

bool DeferredOrphans::AwaitsMerge() const {
  return std::ranges::any_of(
      orphans_, [](const DeferredOrphan& orphan) { return orphan.merge_deadline.has_value(); });
}

Task<std::vector<QueuedOrphan>> DeferredOrphans::TakeMergedOrphans() {
  constexpr uint64_t kHeartbeatsPerPoll = 3;
  constexpr size_t kConcurrency = 4;
  if (++heartbeat_count_ % kHeartbeatsPerPoll != 0) {
    co_return std::vector<QueuedOrphan>();
  }
  // An orphan that is deferred during the reads may be newer than they are.
  const size_t polled_count = orphans_.size();
  std::set<uint32_t> records;
  for (const DeferredOrphan& deferred : orphans_) {
    if (deferred.merge_deadline) {
      records.insert(deferred.orphan.record);
    }
  }
  std::map<uint32_t, OrphanQueue> queues;
  std::ignore =
      co_await ForEachConcurrently(records, kConcurrency, [&](uint32_t record) -> Task<Status> {
        const RecordAddress address =
            runner_.GetSuperblock().GetOrphanQueueAddress(membership_.GetSlotIndex(), record);
        if (auto queue = co_await runner_.GetReader().ReadValue<OrphanQueue>(address)) {
          queues[record] = std::move(*queue);
        }
        co_return Status();
      });
  co_return TakeOrphans([&](size_t index) {
    const QueuedOrphan& orphan = orphans_[index].orphan;
    const auto queue = queues.find(orphan.record);
    return index < polled_count && queue != queues.end() &&
           std::ranges::count(queue->second.inodes, orphan.inode) == 0;
  });
}

std::vector<QueuedOrphan> DeferredOrphans::TakeOrphans(absl::FunctionRef<bool(size_t)> is_taken) {
  std::vector<QueuedOrphan> taken;
  std::vector<DeferredOrphan> remaining;
  for (size_t index = 0; index < orphans_.size(); ++index) {
    if (is_taken(index)) {
      taken.push_back(orphans_[index].orphan);
      block_count_ -= orphans_[index].block_count;
    } else {
      remaining.push_back(orphans_[index]);
    }
  }
  orphans_ = std::move(remaining);
  return taken;
}

}  // namespace diskbound
