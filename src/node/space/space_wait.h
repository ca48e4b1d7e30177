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
  // Returns how many blocks must be freed before any waiting call can continue.
  using DeficitFunction = std::function<uint64_t(const SpaceSummary&)>;

  SpaceWait(TransactionRunner& runner, Membership& membership, SpaceMonitor& monitor,
            DeficitFunction get_deficit)
      : runner_(runner),
        membership_(membership),
        monitor_(monitor),
        get_deficit_(std::move(get_deficit)),
        timer_(runner.GetVolume()) {}

  // Signals pressure, and reads the summary after the next heartbeat.
  Task<Result<SpaceSummary>> Poll();

  // Whether the last poll has proved that the pending frees cannot cover the deficit.
  [[nodiscard]] bool IsFinal() const { return is_final_; }
  // Reports blocks that the slot table does not show as pending. Applies until the next poll.
  void ReportPendingBlocks() { is_final_ = false; }

  // Fails with ENOSPC if the last poll was final and still holds, and with kUnavailable after the
  // timeout.
  Task<Status> CheckCanContinue();

 private:
  // Whether the frees that are pending in `summary`, or done since the last poll, may cover the
  // deficit.
  [[nodiscard]] bool MayCoverDeficit(const SpaceSummary& summary) const;
  // Whether that is still false, by reads of the last heartbeat interval. The search after the poll
  // can take any time.
  Task<Result<bool>> IsStillFull();
  // Whether an ownerless queue has an orphan that can be freed, or a free that `summary` lacks.
  Task<Result<bool>> HasOwnerlessFrees(const SpaceSummary& summary);
  // Whether damage or a quarantine keeps every block of `orphan` from being freed.
  Task<Result<bool>> IsRetained(InodeBlock orphan);

  TransactionRunner& runner_;
  Membership& membership_;
  SpaceMonitor& monitor_;
  const DeficitFunction get_deficit_;
  WaitTimer timer_;
  std::optional<GracePeriod> grace_period_;
  // SpaceSummary::ownerless_queues from before the start of `grace_period_`.
  std::map<SlotIndex, uint32_t> ownerless_queues_;
  // The orphans for which IsRetained has held before the start of `grace_period_`.
  std::set<InodeBlock> retained_orphans_;
  // Each slot's heartbeat_count after the start of `grace_period_`.
  std::map<SlotIndex, uint32_t> start_report_numbers_;
  // Both as of the last poll.
  int64_t used_block_count_ = 0;
  uint64_t deficit_ = 1;
  bool is_final_ = false;
};

}  // namespace diskbound
