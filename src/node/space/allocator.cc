#include "node/space/allocator.h"

#include <absl/cleanup/cleanup.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "format/inode_records.h"

namespace diskbound {
namespace {

constexpr uint64_t kIdlePoolSize = kBlocksPerGroup;
// How many more refills a request waits for once it has waited a lease period.
constexpr int kMaxOverdueRefillCount = 8;

// The pools of all nodes together aim for at most a quarter of the available blocks.
uint64_t GetShareSize(const SpaceSummary& summary, uint64_t node_count) {
  return summary.available_block_count / (4 * node_count);
}

// A quarantine ends in the slot's backup if the device refuses the write of the slot.
// ReadSlotTable does not read the backup of a slot that it already knows as quarantined.
Task<Status> UpdateQuarantineSizes(Volume& volume, SlotTable& table) {
  std::vector<SlotIndex> indexes;
  for (const SlotIndex index : table.GetIndexes()) {
    if (const SlotEntry& slot = table[index];
        slot.value.state == SlotState::kQuarantined && !slot.is_backup && !slot.is_damaged) {
      indexes.push_back(index);
    }
  }
  co_return co_await ForEachConcurrently(indexes, 64, [&](SlotIndex index) -> Task<Status> {
    const Result<SlotEntry> current = co_await ReadSlot(volume, index);
    if (IsDamage(current)) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(current);
    if (current->is_backup) {
      table[index].value.pool_block_count = current->value.pool_block_count;
    }
    co_return Status();
  });
}

}  // namespace

void Reservation::TakeFrom(Reservation& source, uint64_t count) {
  count = std::min(count, source.count_);
  source.count_ -= count;
  count_ += count;
}

BlockRun Reservation::TakeRun(uint64_t max_count) {
  is_bulk_ |= max_count >= kMaxExtentBlockCount;
  const BlockRun run = allocator_.pool_.Take(std::min(max_count, count_), is_bulk_);
  count_ -= run.count;
  allocator_.reserved_count_ -= run.count;
  allocator_.recent_block_count_ += run.count;
  return run;
}

void Reservation::Release() {
  if (count_ > 0) {
    allocator_.reserved_count_ -= std::exchange(count_, 0);
    allocator_.pool_changed_.NotifyAll();
  }
}

Allocator::Allocator(TransactionRunner& runner, Membership& membership, uint64_t group_count,
                     std::function<void()> request_commits)
    : runner_(runner),
      membership_(membership),
      request_commits_(std::move(request_commits)),
      missed_heartbeat_counts_(runner.GetVolume(), membership),
      pool_(runner, membership.GetSlotIndex(), damage_),
      search_(runner, damage_, group_count),
      group_count_(group_count),
      pool_changed_(runner.GetVolume().GetRuntime()),
      demand_size_(kIdlePoolSize) {}

SpaceSummary Allocator::Summarize(const SlotTable& table) const {
  return SummarizeSpace(table, runner_.GetVolume().GetSuperblock(), group_count_,
                        membership_.GetSlotIndex(), runner_.GetJournal().GetJournal().usage);
}

Task<Result<SpaceSummary>> Allocator::ReadSummary() {
  Volume& volume = runner_.GetVolume();
  auto [group_count, table] = co_await WhenBoth(ReadGroupCount(volume, group_count_),
                                                ReadSlotTable(volume, membership_.GetTable()));
  CO_RETURN_IF_ERROR(group_count);
  CO_RETURN_IF_ERROR(table);
  group_count_ = std::max(group_count_, *group_count);
  CO_RETURN_IF_ERROR(co_await UpdateQuarantineSizes(volume, *table));
  co_return Summarize(*table);
}

uint64_t Allocator::GetUnreservedCount() const {
  const uint64_t usable_count = pool_.GetFreeCount() - pool_.GetUnusableCount();
  return usable_count - std::min(usable_count, reserved_count_);
}

bool Allocator::AwaitsUnresponsiveNode() const {
  const Volume& volume = runner_.GetVolume();
  // A peer notices the pressure within a heartbeat interval, and acts three fast heartbeats later.
  const Duration timeout = volume.GetSuperblock().GetHeartbeatInterval() * 7 / 5;
  return is_awaiting_peers_ && missed_heartbeat_counts_.HasUnresponsivePeer() &&
         volume.GetRuntime().Now() - shortage_start_time_ >= timeout;
}

bool Allocator::IsPoolIdle() const {
  return reserved_count_ == 0 && pool_.GetSize() == pool_.GetFreeCount();
}

bool Allocator::CanReserve(uint64_t block_count, ReserveAccess reserve_access) const {
  return GetUnreservedCount() >=
         block_count +
             (reserve_access == ReserveAccess::kNone ? kNodeReserveSize + replacement_count_ : 0);
}

uint64_t Allocator::GetTargetSize() const {
  return kNodeReserveSize + std::min(demand_size_, share_size_);
}

uint64_t Allocator::GetShortfall() const {
  const uint64_t demand = demands_.empty() ? 0 : *demands_.rbegin() + replacement_count_;
  return demand - std::min(demand, GetUnreservedCount());
}

uint64_t Allocator::GetRefillSize() const {
  const uint64_t target = GetTargetSize();
  return GetShortfall() + target - std::min(target, GetUnreservedCount());
}

bool Allocator::AwaitsCommits(const SpaceSummary& summary) const {
  return pool_.GetUnusedRecordCount() == 0 && undrained_runs_.empty() && !IsPoolIdle() &&
         summary.available_block_count >= summary.pool_block_count + GetShortfall();
}

Task<Status> Allocator::WaitForRefill(uint64_t block_count, ReserveAccess reserve_access,
                                      bool waits_for_unresponsive_nodes) {
  const CallContext& call = co_await GetCallContext();
  const Superblock& superblock = runner_.GetVolume().GetSuperblock();
  demand_size_ = std::clamp(demand_size_ * 2, kIdlePoolSize,
                            superblock.pool_record_count * kBlocksPerGroup / 2);
  const auto entry = demands_.insert(
      block_count + (reserve_access == ReserveAccess::kNone ? kNodeReserveSize : 0));
  const absl::Cleanup remove_demand = [&] { demands_.erase(entry); };
  const uint64_t first_failure_count = refill_failure_count_;
  int overdue_count = 0;
  const uint64_t pool_limit_count = pool_limit_count_;
  // The refill that is running may have decided before this request was made.
  const uint64_t failure_count = refill_failure_count_ + (is_refilling_ ? 1 : 0);
  for (const Backoff timer(runner_.GetVolume()); !CanReserve(block_count, reserve_access);) {
    // This may use the node reserve, which the bitmap can replace.
    if (pool_limit_count_ > pool_limit_count && GetUnreservedCount() > 0) {
      break;
    }
    const bool is_overdue = timer.GetElapsedTime() > superblock.lease_period;
    if (refill_failure_count_ > failure_count) {
      co_return tl::unexpected(refill_error_);
    }
    if (is_overdue && refill_failure_count_ > first_failure_count) {
      co_return MakeError(ErrorKind::kUnavailable,
                          "no refill of the window completed within the lease period");
    }
    // Refills can succeed without satisfying the request.
    if (is_overdue && ++overdue_count > kMaxOverdueRefillCount) {
      co_return MakeError(
          ErrorKind::kUnavailable,
          "no room for {} blocks: commits are slow or the free space is too fragmented",
          block_count);
    }
    StartRefill();
    const uint64_t refill_count = refill_count_;
    do {
      CO_RETURN_IF_ERROR(call.CheckNotCancelled());
      if (!waits_for_unresponsive_nodes && AwaitsUnresponsiveNode()) {
        CountBranch("allocator.silent_node_not_awaited");
        co_return MakeError(ErrorKind::kUnavailable, "the volume is full and a node is silent");
      }
      co_await pool_changed_.WaitFor(superblock.GetHeartbeatInterval() / 10);
    } while (refill_count_ == refill_count && !CanReserve(block_count, reserve_access));
  }
  co_return Status();
}

// Takes only what is missing. Nodes start at different groups, so that they do not conflict.
Task<Status> Allocator::TakeFromVolumeReserve(uint64_t block_count) {
  const uint64_t group_count = std::min(group_count_, kReserveGroupCount);
  for (uint64_t step = 0; GetUnreservedCount() < block_count;) {
    if (step == group_count) {
      co_return MakeError(ENOSPC);
    }
    const std::vector<GroupSearch::Candidate> groups = {
        {.group = (membership_.GetSlotIndex().GetValue() + step) % group_count}};
    CO_ASSIGN_OR_RETURN(const bool is_initialized,
                        co_await IsGroupInitialized(runner_, groups.front().group));
    if (!is_initialized) {
      ++step;
      continue;
    }
    CO_ASSIGN_OR_RETURN(const uint64_t added_count,
                        co_await pool_.Grow(groups, block_count - GetUnreservedCount(),
                                            /*uses_volume_reserve=*/true));
    step += added_count == 0 ? 1 : 0;
  }
  CountBranch("allocator.volume_reserve_used");
  co_return Status();
}

Task<Result<Reservation>> Allocator::Reserve(uint64_t block_count, ReserveAccess reserve_access) {
  if (!CanReserve(block_count, reserve_access)) {
    // A larger request is for file data, and would use up the volume reserve.
    const bool may_use_reserve =
        reserve_access == ReserveAccess::kVolumeReserve && block_count <= kNodeReserveSize;
    const bool may_wait = !(co_await GetCallContext()).HoldsDirectoryLock();
    // A rename can be waiting for the commit that makes an urgent request.
    Status status =
        co_await WaitForRefill(block_count, reserve_access, may_wait && !may_use_reserve);
    const bool is_undecided = HasErrorKind(status, ErrorKind::kUnavailable) &&
                              missed_heartbeat_counts_.HasUnresponsivePeer();
    if (may_use_reserve && (is_undecided || IsOutOfBlocks(status))) {
      Status reserve_status = co_await TakeFromVolumeReserve(block_count);
      if (!HasErrorCode(reserve_status, ENOSPC)) {
        status = std::move(reserve_status);
      } else if (is_undecided) {
        status = co_await WaitForRefill(block_count, reserve_access, may_wait);
      }
    }
    CO_RETURN_IF_ERROR(status);
    block_count = std::min(block_count, GetUnreservedCount());
  }
  reserved_count_ += block_count;
  if (GetUnreservedCount() < (kNodeReserveSize + GetTargetSize()) / 2 &&
      runner_.GetVolume().GetRuntime().Now() >= next_search_time_) {
    StartRefill();
  }
  co_return Reservation(*this, block_count);
}

Reservation Allocator::ReserveAvailable(uint64_t block_count) {
  block_count = std::min(block_count, GetUnreservedCount());
  reserved_count_ += block_count;
  return Reservation(*this, block_count);
}

void Allocator::Consume(Transaction& transaction, BlockRun run) {
  transaction.GetAllocationLog().consumed_runs.push_back(run);
  transaction.GetAllocationLog().usage.block_count += run.count;
}

void Allocator::ConsumeOrPutBack(Transaction& transaction, BlockNumber block) {
  const BlockRun run = {block, 1};
  Consume(transaction, run);
  transaction.OnEnd([this, run](Transaction::AttemptResult result) {
    if (result == Transaction::AttemptResult::kAborted) {
      PutBack(run);
    } else if (result == Transaction::AttemptResult::kAbortedWithStrayWrite) {
      PutBackAfterDrain(run);
    } else if (result == Transaction::AttemptResult::kAbortedWithRefusedWrite) {
      Retire(run);
    }
  });
}

Task<Result<BlockNumber>> Allocator::AllocateBlock(Transaction& transaction,
                                                   ReserveAccess reserve_access) {
  CO_ASSIGN_OR_RETURN(Reservation reservation, co_await Reserve(1, reserve_access));
  const BlockRun run = reservation.TakeRun(1);
  ConsumeOrPutBack(transaction, run.block);
  co_return run.block;
}

Task<Result<BlockPointer>> Allocator::AllocateRecordBlock(Transaction& transaction,
                                                          ReserveAccess reserve_access) {
  CO_ASSIGN_OR_RETURN(const BlockNumber block, co_await AllocateBlock(transaction, reserve_access));
  co_return BlockPointer{block, runner_.GetVolume().GetRuntime().GenerateRandom() | 1};
}

void Allocator::PutBack(BlockRun run) {
  pool_.PutBack(run);
  pool_changed_.NotifyAll();
}

void Allocator::Retire(BlockRun run) {
  constexpr int kRetirementLeasePeriodCount = 180;
  const Volume& volume = runner_.GetVolume();
  damage_expiry_time_ =
      volume.GetRuntime().Now() + kRetirementLeasePeriodCount * volume.GetSuperblock().lease_period;
  pool_.Retire(run);
}

void Allocator::StartRefill() {
  if (!std::exchange(is_refilling_, true)) {
    runner_.GetChannel().GetTasks().Spawn(Refill());
  }
}

Task<> Allocator::Prefill() {
  // Other nodes may be about to join.
  constexpr uint64_t kExpectedNodeCount = 64;
  share_size_ = GetShareSize(GetSummary(), kExpectedNodeCount);
  StartRefill();
  while (is_refilling_) {
    co_await pool_changed_.Wait();
  }
}

Task<Status> Allocator::DrainStrayWrites() {
  const size_t count = undrained_runs_.size();
  const Status status = co_await runner_.GetVolume().GetDevice().Drain();
  if (status) {
    CountBranch("allocator.stray_writes_drained");
    for (size_t index = 0; index < count; ++index) {
      PutBack(undrained_runs_[index]);
    }
    undrained_runs_.erase(undrained_runs_.begin(), undrained_runs_.begin() + count);
  } else if (status.error().kind == ErrorKind::kCannotDrain) {
    is_drain_supported_ = false;
    const Superblock& superblock = runner_.GetVolume().GetSuperblock();
    std::set<uint64_t> groups;
    for (const BlockRun& run : undrained_runs_) {
      groups.insert(superblock.GetGroup(run.block));
    }
    if (groups.size() * 2 > superblock.pool_record_count) {
      runner_.GetChannel().Revoke("writes with unknown outcomes occupy half of the window");
    }
  }
  co_return status;
}

Task<> Allocator::ShrinkPool(const SpaceSummary& summary) {
  constexpr int kMinIdleHeartbeatCount = 2;
  // Without pressure, a pool may exceed its target by this factor, so that it does not oscillate.
  constexpr uint64_t kHysteresisFactor = 3;
  // An idle node keeps only its reserve if a peer needs space and most free blocks are in pools.
  const bool keeps_only_reserve = membership_.IsUnderPressure() &&
                                  idle_heartbeat_count_ >= kMinIdleHeartbeatCount &&
                                  summary.available_block_count < 2 * summary.pool_block_count;
  const uint64_t kept_count =
      (keeps_only_reserve ? kNodeReserveSize : GetTargetSize()) + replacement_count_;
  const uint64_t limit = keeps_only_reserve ? kept_count : kHysteresisFactor * kept_count;
  for (bool is_shrinking = demands_.empty() && GetUnreservedCount() > limit; is_shrinking;) {
    CountBranch("allocator.window_shrunk");
    is_shrinking = co_await pool_.Shrink(GetUnreservedCount() - kept_count) && demands_.empty() &&
                   GetUnreservedCount() > kept_count;
    pool_changed_.NotifyAll();
  }
}

// Every step here is tried again after the next heartbeat, so errors need no handling.
Task<> Allocator::Run() {
  // With less than this fraction free, a node checks whether the volume has been grown.
  constexpr uint64_t kNearlyFullDivisor = 64;
  runner_.GetChannel().GetTasks().Spawn(missed_heartbeat_counts_.Run());
  while (co_await membership_.WaitForHeartbeat()) {
    co_await pool_.FreeRetiredBlocks();
    if (runner_.GetVolume().GetRuntime().Now() >= damage_expiry_time_) {
      damage_.ClearBlocks();
    }
    if (!undrained_runs_.empty()) {
      std::ignore = co_await DrainStrayWrites();
    }
    const SpaceSummary summary = GetSummary();
    if (summary.available_block_count < GetCapacity() / kNearlyFullDivisor) {
      std::ignore = co_await ReadSummary();
    }
    share_size_ = GetShareSize(summary, membership_.GetLiveCount());
    if (recent_block_count_ < demand_size_ / 2) {
      demand_size_ = std::max(kIdlePoolSize, demand_size_ / 2);
    }
    idle_heartbeat_count_ =
        std::exchange(recent_block_count_, 0) > 0 ? 0 : idle_heartbeat_count_ + 1;
    co_await ShrinkPool(summary);
    if (GetUnreservedCount() < kNodeReserveSize && summary.available_block_count > 0) {
      StartRefill();
    }
  }
}

}  // namespace diskbound
