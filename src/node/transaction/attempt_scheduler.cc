#include "node/transaction/attempt_scheduler.h"

#include "base/coverage.h"
#include "node/transaction/transaction_runner.h"

namespace diskbound {

AttemptScheduler::AttemptScheduler(TransactionRunner& runner)
    : runner_(runner),
      claims_(runner.GetClaims()),
      queue_member_(runner.GetRecordQueues()),
      first_epoch_(runner.GetEpochGate().GetEpoch()),
      starvation_timer_(runner.GetVolume()),
      yield_timer_(starvation_timer_),
      backoff_(runner.GetVolume()),
      claimant_backoff_(runner.GetVolume(), /*max_factor=*/1) {}

bool AttemptScheduler::TryBeginCommit(const Transaction& transaction) {
  RecordQueues::Replacements replacements;
  changed_keys_.clear();
  for (const auto& [address, entry] : transaction.entries_) {
    if (entry.changed) {
      replacements.push_back({.sector = address.sector,
                              .stamp = entry.original->stamp,
                              .is_superseded = runner_.GetReader().IsSuperseded(*entry.original),
                              .may_rebase = transaction.MayRebase(entry)});
      changed_keys_.push_back({ClaimType::kRecord, address.sector});
    }
  }
  if (!queue_member_.RequestTurn(replacements)) {
    return false;
  }
  for (const ClaimKey& key : changed_keys_) {
    if (MustYield(key)) {
      yielded_key_ = key;
      return false;
    }
  }
  queue_member_.BeginCommit(std::move(replacements));
  return true;
}

void AttemptScheduler::EndAttempt(bool is_committed) {
  queue_member_.EndCommit();
  for (const ClaimKey& key : changed_keys_) {
    if (is_committed && claims_.HasOwnClaim(key)) {
      claims_.RecordCommit(key, queue_member_.HasSuccessor(key.sector));
    }
  }
}

bool AttemptScheduler::MustYield(ClaimKey key) const {
  return claims_.CountPredecessors(key, changed_keys_) > 0 &&
         yield_timer_.GetElapsedTime() < claims_.GetMaxYieldTime(key);
}

Task<Status> AttemptScheduler::WaitForPriority() {
  ++attempt_;
  allows_cached_records_ = false;
  if (const std::optional<ClaimKey> key = std::exchange(yielded_key_, std::nullopt)) {
    co_await YieldToPeers(*key);
    co_return Status();
  }
  co_return co_await WaitInRecordQueues();
}

Task<> AttemptScheduler::YieldToPeers(ClaimKey key) {
  const CallContext& call = co_await GetCallContext();
  EpochGate& gate = runner_.GetEpochGate();
  // Peers wait for a claimant when its turn comes, so it must not be in a stale attempt then. The
  // body therefore runs again only at that time, or if no predecessor has finished.
  bool has_advanced = false;
  do {
    ClaimIfStarving(key);
    queue_member_.HoldTurn(key.sector);
    // Otherwise only the refusal of its commit would tell this node of a cut.
    if (has_advanced && gate.GetEpoch() > 0 && co_await gate.ReadRecord() && !gate.IsOpen()) {
      DelayCutsIfStarving();
      std::ignore = co_await gate.WaitUntilOpen();
    }
    co_await claims_.WaitForPredecessors(key, changed_keys_);
    const size_t count = claims_.CountPredecessors(key, changed_keys_);
    has_advanced =
        count < std::exchange(predecessor_count_, claim_handles_.contains(key) ? count : 0) &&
        starvation_timer_.GetElapsedTime() < runner_.GetVolume().GetTiming().max_call_time;
    if (has_advanced) {
      RestartTimeouts();
    }
  } while (has_advanced && MustYield(key) && !call.IsCancelled() && !runner_.IsRevoked());
}

Task<Status> AttemptScheduler::WaitInRecordQueues() {
  CountBranch("transaction.own_conflict_avoided");
  runner_.CountConflict();
  CountLostAttempt();
  const bool must_wait = !queue_member_.HasTurn();
  const bool has_turn = co_await queue_member_.WaitForTurn();
  // A long queue can stall several times although it moves.
  if (has_turn ? must_wait
               : starvation_timer_.GetElapsedTime() < runner_.GetSuperblock().lease_period) {
    RestartTimeouts();
  }
  if (!has_turn) {
    lost_attempt_count_ = 0;
    co_return runner_.IsRevoked() ? Status() : co_await backoff_.Wait();
  }
  // The predecessor has left its images in the cache.
  allows_cached_records_ = true;
  co_return Status();
}

Task<Status> AttemptScheduler::WaitAfterFailure(const Transaction& transaction, bool is_conflict) {
  constexpr int kMaxImmediateRestartCount = 4;
  if (is_conflict) {
    runner_.CountConflict();
  }
  if (transaction.GetEpoch() != runner_.GetEpochGate().GetEpoch()) {
    DelayCutsIfStarving();
  }
  // A conflict with cached records usually means no more than that one was stale.
  const bool has_used_cache = std::exchange(allows_cached_records_, false);
  if (attempt_++ < kMaxImmediateRestartCount && !is_conflict) {
    co_return Status();
  }
  if (is_conflict && has_used_cache) {
    co_return Status();
  }
  if (is_conflict) {
    // Without a miscompare, a validation has failed or a peer has aborted the transaction.
    const auto has_miscompared = [](const auto& pair) {
      return pair.second.changed && !pair.second.is_swapped;
    };
    const bool has_miscompare = std::ranges::any_of(transaction.entries_, has_miscompared);
    for (const auto& pair : transaction.entries_) {
      if (!has_miscompare || has_miscompared(pair)) {
        ClaimIfStarving({ClaimType::kRecord, pair.first.sector});
      }
    }
  }
  co_return co_await (claim_handles_.empty() ? backoff_ : claimant_backoff_).Wait();
}

Task<Status> AttemptScheduler::WaitForEndOfCut() {
  CountLostAttempt();
  DelayCutsIfStarving();
  CO_RETURN_IF_ERROR(co_await runner_.GetEpochGate().WaitUntilOpen());
  for (auto& [key, handle] : claim_handles_) {
    handle = claims_.AddClaim(key);
  }
  attempt_ = 0;
  allows_cached_records_ = true;
  co_return Status();
}

void AttemptScheduler::Suspend() {
  queue_member_.LeaveQueues();
  claim_handles_.clear();
  cut_claim_.reset();
}

void AttemptScheduler::Resume() {
  attempt_ = 0;
  allows_cached_records_ = true;
  starvation_timer_.RestartElapsedTime();
  RestartTimeouts();
}

void AttemptScheduler::CountLostAttempt() {
  // The simulator fails a seed that reaches this branch.
  constexpr int kMaxLostAttemptCount = 16;
  if (++lost_attempt_count_ > kMaxLostAttemptCount) {
    CountBranch("transaction.starved");
  }
}

void AttemptScheduler::ClaimIfStarving(ClaimKey key) {
  if (starvation_timer_.GetElapsedTime() >= ClaimTable::kStarvationTime) {
    claim_handles_[key] = claims_.AddClaim(key);
  }
}

void AttemptScheduler::DelayCutsIfStarving() {
  // A single cut ends every running attempt, and starves none.
  if (!cut_claim_ && runner_.GetEpochGate().GetEpoch() - first_epoch_ >= 2 &&
      starvation_timer_.GetElapsedTime() >= ClaimTable::kStarvationTime) {
    CountBranch("snapshot.cut_claimed");
    cut_claim_ = claims_.AddClaim(claims_.GetCutKey());
  }
}

void AttemptScheduler::RestartTimeouts() {
  yield_timer_.RestartElapsedTime();
  backoff_.RestartTimeout();
  claimant_backoff_.RestartTimeout();
}

}  // namespace diskbound
