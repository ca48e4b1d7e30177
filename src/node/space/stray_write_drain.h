// Withholds blocks that a write with an unknown outcome may still reach.
#pragma once

#include "node/space/reservation.h"

namespace diskbound {

class StrayWriteDrain {
 public:
  StrayWriteDrain(TransactionRunner& runner, ReservationTracker& reservations)
      : runner_(runner), reservations_(reservations) {}

  // `run` has been taken from the pool.
  void AddRun(BlockRun run) { undrained_runs_.push_back(run); }
  [[nodiscard]] bool HasRuns() const { return !undrained_runs_.empty(); }
  // Whether a later DrainDevice is expected to put blocks back.
  [[nodiscard]] bool HasPendingFrees() const { return HasRuns() && is_drain_supported_; }

  // Drains the device, and puts back the runs that were added before the call. If the device cannot
  // be drained, revokes the channel once the runs occupy more than half of the pool records.
  Task<Status> DrainDevice();

 private:
  TransactionRunner& runner_;
  ReservationTracker& reservations_;
  // The size of the pool bounds their number.
  std::vector<BlockRun> undrained_runs_;
  bool is_drain_supported_ = true;
};

}  // namespace diskbound
