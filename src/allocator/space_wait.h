// Decides whether a volume without free blocks is full, or has frees pending.
#pragma once

#include "allocator/space_summary.h"
#include "membership/membership.h"
#include "transaction/transaction_runner.h"
#include "volume/backoff.h"

namespace diskbound {

// One wait for space, of at most a lease period. Peers learn of it from a heartbeat, return their
// idle windows and reclaim their orphans. A round later, the slot table shows what is still
// pending.
class SpaceWait {
 public:
  using SummaryReader = absl::FunctionRef<Task<Result<SpaceSummary>>()>;

  SpaceWait(TransactionRunner& runner, Membership& membership)
      : runner_(runner), membership_(membership), timer_(runner.GetVolume()) {}

  // Signals pressure, and returns the result of `read_summary` after the next heartbeat.
  Task<Result<SpaceSummary>> Poll(SummaryReader read_summary);

  // Whether the last poll has proved that no free is pending.
  [[nodiscard]] bool IsFinal() const { return is_final_; }
  // Reports blocks that the slot table does not show as pending. Applies until the next poll.
  void ReportPendingBlocks() { is_final_ = false; }

  // Fails with ENOSPC if the last poll was final, and with EAGAIN after the timeout.
  Task<Status> CheckCanContinue();

 private:
  // Whether the orphan queue of one of `slots` has a file that no node has open.
  Task<Result<bool>> HasClosedOrphan(const std::vector<uint32_t>& slots);

  TransactionRunner& runner_;
  Membership& membership_;
  Backoff timer_;
  std::optional<Membership::Round> round_;
  bool is_final_ = false;
};

}  // namespace diskbound
