// What one transaction waits for between its attempts, and the priority that it gains meanwhile.
#pragma once

#include "node/transaction/record_queues.h"
#include "node/transaction/transaction.h"
#include "node/volume/backoff.h"

namespace diskbound {

// Its queue positions and claims outlast a cut.
class AttemptScheduler {
 public:
  explicit AttemptScheduler(TransactionRunner& runner);

  // The arguments of the next Transaction.
  [[nodiscard]] int GetAttempt() const { return attempt_; }
  [[nodiscard]] bool AllowsCachedRecords() const { return allows_cached_records_; }

  // Follows a successful body. Returns false if another transaction of any node has priority.
  // `transaction` must then end without a commit, and WaitForPriority follows.
  bool TryBeginCommit(const Transaction& transaction);
  // Follows the end of each attempt that TryBeginCommit has not refused.
  void EndAttempt(bool is_committed);

  // One of these precedes each further attempt. They fail like Backoff::Wait.
  Task<Status> WaitForPriority();
  // After `transaction` has ended with kConflict or, without `is_conflict`, with kRestart.
  Task<Status> WaitAfterFailure(const Transaction& transaction, bool is_conflict);
  Task<Status> WaitForEndOfCut();
  // Enclose any other wait, which gives up all priority and starts the attempts anew.
  void Suspend();
  void Resume();

 private:
  [[nodiscard]] bool MustYield(ClaimKey key) const;
  Task<> YieldToPeers(ClaimKey key);
  Task<Status> WaitInRecordQueues();
  // Counts an attempt that a cut or another transaction of this node has ended.
  void CountLostAttempt();
  void ClaimIfStarving(ClaimKey key);
  // After a cut has ended an attempt.
  void DelayCutsIfStarving();
  void RestartTimeouts();

  TransactionRunner& runner_;
  ClaimTable& claims_;
  RecordQueues::Member queue_member_;
  const uint32_t first_epoch_;
  int attempt_ = 0;
  int lost_attempt_count_ = 0;
  bool allows_cached_records_ = true;
  // The records that the last successful body has changed.
  std::vector<ClaimKey> changed_keys_;
  // The one among them for which TryBeginCommit has found an earlier claim of a peer.
  std::optional<ClaimKey> yielded_key_;
  // After the last yield, or 0 if the transaction had no claim then.
  size_t predecessor_count_ = 0;
  std::map<ClaimKey, ClaimTable::Handle> claim_handles_;
  ClaimTable::Handle cut_claim_;
  WaitTimer starvation_timer_;
  // Since the last predecessor among the peers has finished.
  WaitTimer yield_timer_;
  Backoff backoff_;
  // Peers wait for a transaction that has claims, so its delays do not grow.
  Backoff claimant_backoff_;
};

}  // namespace diskbound
