// Decides whether a volume without free blocks is full, or has frees pending.
#pragma once

#include "node/membership/membership.h"
#include "node/space/space_monitor.h"
#include "node/transaction/transaction_runner.h"
#include "node/volume/backoff.h"

namespace diskbound {

// One wait for space, of at most a lease period. Peers learn of it from a heartbeat, return their
// idle pools and reclaim their orphans. A grace period later, the slot table shows what is still
// pending.
class SpaceWait {
 public:
  SpaceWait(TransactionRunner& runner, Membership& membership, SpaceMonitor& monitor)
      : runner_(runner), membership_(membership), monitor_(monitor), timer_(runner.GetVolume()) {}

  // Signals pressure, and reads the summary after the next heartbeat.
  Task<Result<SpaceSummary>> Poll();

  // Whether the last poll has proved that no free is pending.
  [[nodiscard]] bool IsFinal() const { return is_final_; }
  // Reports blocks that the slot table does not show as pending. Applies until the next poll.
  void ReportPendingBlocks() { is_final_ = false; }

  // Fails with ENOSPC if the last poll was final and still holds, and with kUnavailable after the
  // timeout.
  Task<Status> CheckCanContinue();

 private:
  // Whether nothing has been freed since the last poll, by reads of the last heartbeat interval.
  // The search between the two can take any time.
  Task<Result<bool>> IsStillFull();
  // Whether an ownerless queue has an orphan that can be freed, or a free that `summary` lacks.
  Task<Result<bool>> HasOwnerlessFrees(const SpaceSummary& summary);
  // Whether damage or a quarantine keeps every block of `orphan` from being freed.
  Task<Result<bool>> IsRetained(InodeBlock orphan);

  TransactionRunner& runner_;
  Membership& membership_;
  SpaceMonitor& monitor_;
  WaitTimer timer_;
  std::optional<GracePeriod> grace_period_;
  // SpaceSummary::ownerless_queues from before the start of `grace_period_`.
  std::map<SlotIndex, uint32_t> ownerless_queues_;
  // The orphans for which IsRetained has held before the start of `grace_period_`.
  std::set<InodeBlock> retained_orphans_;
  int64_t used_block_count_ = 0;
  bool is_final_ = false;
};

}  // namespace diskbound
