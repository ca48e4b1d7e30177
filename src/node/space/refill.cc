// How an Allocator grows its pool, and waits for the peers when no group has a free block.
#include "base/coverage.h"
#include "node/space/allocator.h"

namespace diskbound {
namespace {

constexpr size_t kMaxGroupsPerRefill = 8;

}  // namespace

Task<> Allocator::Refill() {
  Status status;
  const Result<bool> has_grown = co_await GrowPool(true);
  if (!has_grown) {
    status = tl::unexpected(has_grown.error());
  } else if (!*has_grown) {
    next_search_time_ = runner_.GetVolume().GetRuntime().Now() +
                        runner_.GetVolume().GetSuperblock().GetHeartbeatInterval();
    status = co_await AwaitPeers();
  }
  if (!status) {
    refill_error_ = std::move(status.error());
    ++refill_failure_count_;
  }
  is_refilling_ = false;
  ++refill_count_;
  pool_changed_.NotifyAll();
}

Task<Result<bool>> Allocator::GrowPool(bool trusts_hints) {
  if (pool_.GetUnusedRecordCount() == 0) {
    co_return GetShortfall() == 0 ? true : co_await GrowWithoutUnusedRecord(trusts_hints);
  }
  const uint64_t count = GetRefillSize();
  if (count == 0) {
    co_return true;
  }
  CO_ASSIGN_OR_RETURN(
      const std::vector<GroupSearch::Candidate> groups,
      co_await search_.Find(count, std::min(kMaxGroupsPerRefill, pool_.GetUnusedRecordCount()),
                            trusts_hints));
  if (groups.empty()) {
    co_return false;
  }
  // The rest of the last group costs no more compare-and-writes, and leaves no fragment behind.
  CO_RETURN_IF_ERROR(co_await pool_.Grow(groups, count + std::min(share_size_, kBlocksPerGroup)));
  co_return true;
}

Task<Result<bool>> Allocator::GrowPastDamagedGroups(bool trusts_hints) {
  for (;;) {
    const size_t damaged_count = damage_.GetGroupCount();
    CO_ASSIGN_OR_RETURN(const bool has_grown, co_await GrowPool(trusts_hints));
    if (!has_grown || GetShortfall() == 0 || damage_.GetGroupCount() == damaged_count ||
        damaged_count >= kDamagedGroupCacheSize) {
      co_return has_grown;
    }
  }
}

bool Allocator::IsShortfallDueToDamage(const SpaceSummary& summary) const {
  return (damage_.HasDamagedRecord() || pool_.HasDamagedRecord()) &&
         summary.available_block_count + pool_.GetUnusableCount() >=
             summary.pool_block_count + GetShortfall();
}

// Every step adds more blocks than it gives up, so the steps cannot cycle.
Task<Result<bool>> Allocator::GrowWithoutUnusedRecord(bool trusts_hints) {
  CountBranch("allocator.window_records_exhausted");
  CO_ASSIGN_OR_RETURN(const uint64_t added_count,
                      co_await pool_.Grow(pool_.GetGroups(), GetRefillSize()));
  if (added_count > 0) {
    co_return true;
  }
  CO_ASSIGN_OR_RETURN(std::vector<GroupSearch::Candidate> groups,
                      co_await search_.Find(UINT64_MAX, kMaxGroupsPerRefill, trusts_hints));
  if (groups.empty()) {
    co_return false;
  }
  std::ranges::sort(groups, std::greater(), &GroupSearch::Candidate::free_block_count);
  const Duration timeout = runner_.GetVolume().GetSuperblock().GetHeartbeatInterval();
  for (Backoff backoff(runner_.GetVolume());
       pool_.GetUnusedRecordCount() == 0 && GetShortfall() > 0;) {
    CO_ASSIGN_OR_RETURN(const bool is_evicted,
                        co_await pool_.EvictGroup(std::min<uint64_t>(
                            groups.front().free_block_count - 1, GetUnreservedCount())));
    if (is_evicted) {
      CountBranch("allocator.group_evicted");
    } else if (IsPoolIdle()) {
      CountBranch("allocator.window_limit_reached");
      ++pool_limit_count_;
      co_return GetUnreservedCount() > 0;
    } else if (backoff.GetElapsedTime() > timeout) {
      // Slow commits are no shortage of space, so a pressure round would only add load.
      co_return AwaitsCommits(GetSummary());
    } else {
      request_commits_();
      CO_RETURN_IF_ERROR(co_await backoff.Wait());
    }
  }
  CO_RETURN_IF_ERROR(co_await pool_.Grow(groups, GetRefillSize()));
  co_return true;
}

SpaceWait Allocator::StartSpaceWait() {
  return {runner_, membership_, [this] { return ReadSummary(); }};
}

Task<Result<SpaceSummary>> Allocator::PollFrees(SpaceWait& wait) {
  if (reserved_count_ > 0) {
    request_commits_();
  }
  Result<SpaceSummary> summary = co_await wait.Poll();
  if (!undrained_runs_.empty() && is_drain_supported_) {
    wait.ReportPendingBlocks();
  }
  co_return summary;
}

Task<Status> Allocator::AwaitPeers() {
  // Peers stay under pressure for this long after a wait.
  constexpr int kMaxGapIntervalCount = 3;
  if (GetShortfall() == 0) {
    co_return Status();
  }
  Runtime& runtime = runner_.GetVolume().GetRuntime();
  const Duration interval = runner_.GetVolume().GetSuperblock().GetHeartbeatInterval();
  if (!shortage_end_time_ ||
      runtime.Now() - *shortage_end_time_ > kMaxGapIntervalCount * interval) {
    shortage_start_time_ = runtime.Now();
  }
  is_awaiting_peers_ = true;
  pool_changed_.NotifyAll();
  const Status status = co_await WaitForReclaimedBlocks();
  is_awaiting_peers_ = false;
  shortage_end_time_ = runtime.Now();
  co_return status;
}

Task<Status> Allocator::WaitForReclaimedBlocks() {
  for (SpaceWait wait = StartSpaceWait(); GetShortfall() > 0;) {
    CO_ASSIGN_OR_RETURN(const SpaceSummary summary, co_await PollFrees(wait));
    // ENOSPC must not rest on an error that was transient.
    if (wait.IsFinal()) {
      damage_.ClearGroups();
      co_await pool_.RestoreRepairedRecords();
    }
    // Free blocks that no search has found can be in a region that is wrongly marked as full.
    const bool has_hidden_space = summary.available_block_count > summary.pool_block_count;
    CO_ASSIGN_OR_RETURN(const bool has_grown,
                        co_await GrowPastDamagedGroups(!(wait.IsFinal() && has_hidden_space)));
    if (has_grown) {
      break;
    }
    if (AwaitsCommits(summary)) {
      wait.ReportPendingBlocks();
    }
    const Status status = co_await wait.CheckCanContinue();
    if (HasErrorCode(status, ENOSPC) && IsShortfallDueToDamage(summary)) {
      CountBranch("allocator.free_blocks_damaged");
      co_return MakeError(ErrorKind::kMediumError, "the records of the free blocks are damaged");
    }
    CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

Task<Status> Allocator::WaitForFreeBlocks(uint64_t block_count) {
  if (block_count > GetCapacity()) {
    co_return MakeError(ENOSPC);
  }
  for (SpaceWait wait = StartSpaceWait();;) {
    CO_RETURN_IF_ERROR((co_await GetCallContext()).CheckNotCancelled());
    CO_ASSIGN_OR_RETURN(const SpaceSummary summary, co_await PollFrees(wait));
    if (block_count <= summary.available_block_count) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(co_await wait.CheckCanContinue());
  }
}

}  // namespace diskbound
