#include "session/reclaimer.h"

#include <spdlog/spdlog.h>

#include "format/inode_records.h"
#include "runtime/concurrency.h"
#include "runtime/coverage.h"
#include "session/orphan_release.h"

namespace diskbound {
namespace {

// Below this much free space, a few seconds' worth of orphans can be a large part of it.
constexpr uint64_t kAmpleBlockCount = (uint64_t{64} << 30) / kBlockSize;

// Releases in flight conflict on groups, so a sweep runs one at a time unless it has a backlog. The
// maximum is reached before a queue of the default size is full. See journal/mass-removal.md.
constexpr size_t kOrphansPerWorker = 2048;
constexpr size_t kMaxConcurrency = 8;

}  // namespace

Task<> Reclaimer::Run() {
  std::vector<Task<>> loops;
  loops.push_back(RunCollector());
  loops.push_back(RunSweeper());
  return WhenAll(std::move(loops));
}

size_t Reclaimer::GetBacklog() const {
  return queue_.GetCount() - std::min(queue_.GetCount(), open_count_ + damaged_count_);
}

// Errors in both loops are transient or have been logged, and the step is repeated after the next
// heartbeat.
Task<> Reclaimer::RunCollector() {
  // An orphan waits about five heartbeats. It may hold a quarter of the free space meanwhile.
  constexpr uint64_t kPressureFactor = 5 * 4;
  // Small orphans share a fold and a release, even if heartbeats are fast.
  constexpr uint64_t kFoldFactor = 16;
  Runtime& runtime = runner_.GetVolume().GetRuntime();
  const Duration interval = runner_.GetVolume().GetSuperblock().GetHeartbeatInterval();
  Instant fold_time{};
  // The blocks of the orphans since `fold_time`.
  uint64_t block_count = 0;
  while (!runner_.GetChannel().IsRevoked()) {
    block_count += co_await EstimateBlockCount(queue_.TakeCommitted());
    if (block_count * kPressureFactor > GetFreeShare()) {
      membership_.SignalPressure();
    }
    if (block_count * kFoldFactor >= GetFreeShare() ||
        runtime.Now() - fold_time >= interval * 9 / 10) {
      fold_time = runtime.Now();
      block_count = 0;
      std::ignore = co_await queue_.Fold();
    }
    std::vector<QueuedOrphan> orphans = queue_.TakeQueued();
    std::ignore = co_await CollectForeignQueues(orphans);
    std::optional<Membership::Round> round = co_await membership_.StartRound();
    if (round && !orphans.empty()) {
      batches_.push_back({std::move(*round), std::move(orphans)});
    }
    // A long sweep must not make the queue look as if it were waiting for heartbeats.
    CollectEligibleBatches();
  }
}

Task<uint64_t> Reclaimer::EstimateBlockCount(std::vector<InodeBlock> orphans) {
  constexpr size_t kMaxSampleSize = 32;
  const size_t orphan_count = orphans.size();
  if (orphan_count == 0 || allocator_.GetSummary().available_block_count >=
                               std::min(kAmpleBlockCount, allocator_.GetCapacity() / 4)) {
    co_return 0;
  }
  orphans.resize(std::min(orphan_count, kMaxSampleSize));
  uint64_t block_count = 0;
  std::ignore =
      co_await ForEachConcurrently(orphans, kMaxSampleSize, [&](InodeBlock orphan) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(
            const SnapshotPointer snapshot,
            co_await runner_.GetReader().ReadAnyAllocation(orphan.block * kSectorsPerBlock));
        if (const std::optional<Inode> inode = DecodeBody<Inode>(snapshot->body)) {
          // An orphan with mode 0 holds a large part of a file, and has no block count.
          block_count += 1 + (inode->mode == 0 ? kAmpleBlockCount
                                               : std::min(inode->block_count, kAmpleBlockCount));
        }
        co_return Status();
      });
  co_return (block_count * orphan_count) / orphans.size();
}

uint64_t Reclaimer::GetFreeShare() const {
  const SpaceSummary summary = allocator_.GetSummary();
  return (summary.available_block_count -
          std::min(summary.available_block_count, summary.window_block_count)) /
         membership_.GetLiveCount();
}

Task<> Reclaimer::RunSweeper() {
  while (co_await membership_.WaitForHeartbeat()) {
    std::ignore = co_await Sweep();
  }
}

Task<Status> Reclaimer::CollectForeignQueues(std::vector<QueuedOrphan>& orphans) {
  for (uint32_t index = 0; index < membership_.GetTable().size(); ++index) {
    const Slot& seen = membership_.GetTable()[index].value;
    if (seen.orphan_count == 0 || seen.state == SlotState::kLive ||
        seen.state == SlotState::kRecovering || foreign_counts_.contains(index) ||
        index % membership_.GetLiveCount() != membership_.GetRank()) {
      continue;
    }
    BareRecord<Slot> slot = membership_.GetTable()[index];
    CO_ASSIGN_OR_RETURN(const std::vector<QueuedOrphan> queued,
                        co_await ReadOrphanQueue(runner_, index));
    if (queued.size() < slot.value.orphan_count) {
      Slot updated = slot.value;
      updated.orphan_count = queued.size();
      CO_RETURN_IF_ERROR(co_await runner_.GetChannel().Replace(Superblock::GetSlotAddress(index),
                                                               slot, std::move(updated)));
    }
    if (!queued.empty()) {
      CountBranch("reclaimer.foreign_queue_collected");
      foreign_counts_[index] = queued.size();
      orphans.insert(orphans.end(), queued.begin(), queued.end());
    }
  }
  co_return Status();
}

void Reclaimer::CollectEligibleBatches() {
  // A silent node keeps its open files until it is taken over, unless space has run out.
  const bool skips_silent_nodes = membership_.IsUnderPressure();
  while (!batches_.empty() && membership_.HasEnded(batches_.front().round, skips_silent_nodes)) {
    for (const QueuedOrphan& orphan : batches_.front().orphans) {
      eligible_.push_back(orphan);
      if (orphan.slot == membership_.GetSlotIndex()) {
        queue_.MarkEligible();
      }
    }
    batches_.pop_front();
  }
}

Task<Status> Reclaimer::Sweep() {
  CollectEligibleBatches();
  if (eligible_.empty()) {
    open_count_ = 0;
    co_return Status();
  }
  // The collector appends orphans during the read, and `open_files` may predate their round.
  const size_t eligible_count = eligible_.size();
  CO_ASSIGN_OR_RETURN(const absl::flat_hash_set<uint64_t> open_files,
                      co_await membership_.ReadOpenFiles());
  const std::vector<QueuedOrphan> orphans(eligible_.begin(), eligible_.begin() + eligible_count);
  eligible_.erase(eligible_.begin(), eligible_.begin() + eligible_count);
  std::map<std::pair<uint32_t, uint32_t>, std::vector<QueuedOrphan>> records;
  const size_t concurrency = std::min(kMaxConcurrency, 1 + eligible_count / kOrphansPerWorker);
  open_count_ = 0;
  for (const QueuedOrphan& orphan : orphans) {
    if (open_files.contains(orphan.inode.block)) {
      CountBranch("reclaimer.orphan_still_open");
      if (orphan.slot == membership_.GetSlotIndex()) {
        ++open_count_;
        eligible_.push_back(orphan);
      } else {
        // The collector reads that queue again, and so also finds what a later owner has added.
        ForgetOrphan(orphan);
      }
    } else {
      records[{orphan.slot, orphan.record}].push_back(orphan);
    }
  }
  co_return co_await ForEachConcurrently(records, concurrency, [&](auto& pair) -> Task<Status> {
    co_await FreeRecord(std::move(pair.second), concurrency == 1);
    co_return Status();
  });
}

// After a silent node has held up a round, all nodes free their orphans at the same time, and would
// saturate the LUN's compare-and-writes. If each of N nodes pauses for N / kClusterConcurrency
// times the duration of its release, fewer than about kClusterConcurrency releases are in flight.
Duration Reclaimer::GetPause(Duration release_duration) const {
  constexpr size_t kClusterConcurrency = 16;
  // With no more available blocks than this, writers may be waiting for the orphans' blocks.
  constexpr uint64_t kLowBlockCount = (uint64_t{4} << 30) / kBlockSize;
  if (allocator_.GetSummary().available_block_count <= kLowBlockCount) {
    return {};
  }
  // The limit keeps one stalled command from causing a long pause.
  return std::min<Duration>(release_duration * (membership_.GetLiveCount() / kClusterConcurrency),
                            runner_.GetVolume().GetSuperblock().GetHeartbeatInterval() / 10);
}

Task<> Reclaimer::FreeRecord(std::vector<QueuedOrphan> orphans, bool may_pause) {
  Runtime& runtime = runner_.GetVolume().GetRuntime();
  std::ranges::sort(orphans, {}, &QueuedOrphan::inode);
  // After damage the orphans are freed one by one, so that only the damaged one stays.
  size_t max_count = orphans.size();
  while (!orphans.empty()) {
    const std::span<const QueuedOrphan> attempted =
        std::span(orphans).first(std::min(max_count, orphans.size()));
    const Instant start = runtime.Now();
    const Result<size_t> freed_count = co_await ReleaseOrphans(runner_, attempted);
    if (freed_count) {
      for (const QueuedOrphan& orphan : attempted.first(*freed_count)) {
        ForgetOrphan(orphan);
      }
      orphans.erase(orphans.begin(), orphans.begin() + *freed_count);
      if (const Duration pause = GetPause(runtime.Now() - start); may_pause && pause > Duration()) {
        co_await runner_.GetChannel().Sleep(pause);
      }
    } else if (!IsDamage(freed_count) || runner_.GetChannel().IsRevoked()) {
      eligible_.insert(eligible_.end(), orphans.begin(), orphans.end());
      co_return;
    } else if (std::exchange(max_count, 1) == 1) {
      spdlog::error("cannot reclaim the inode in block {}: {}", orphans.front().inode.block,
                    freed_count.error().ToString());
      damaged_count_ += orphans.front().slot == membership_.GetSlotIndex() ? 1 : 0;
      orphans.erase(orphans.begin());
    }
  }
}

void Reclaimer::ForgetOrphan(const QueuedOrphan& orphan) {
  if (orphan.slot == membership_.GetSlotIndex()) {
    queue_.Remove();
  } else if (--foreign_counts_[orphan.slot] == 0) {
    foreign_counts_.erase(orphan.slot);
  }
}

}  // namespace diskbound
