// Withholds blocks that a write with an unknown outcome may still reach.
#pragma once

#include "node/membership/membership.h"
#include "node/space/reservation.h"

namespace diskbound {

class StrayWriteDrain {
 public:
  StrayWriteDrain(TransactionRunner& runner, Membership& membership,
                  ReservationTracker& reservations)
      : runner_(runner), membership_(membership), reservations_(reservations) {}

  // `run` has been taken from the pool.
  void AddRun(BlockRun run) { undrained_runs_.push_back(run); }
  [[nodiscard]] bool HasRuns() const { return !undrained_runs_.empty(); }
  // Whether a later DrainDevice is expected to put blocks back.
  [[nodiscard]] bool HasPendingFrees() const {
    return HasRuns() && (is_drain_supported_ || membership_.CanRotateKey());
  }

  // Drains the device, and puts back the runs that were added before the call. A key rotation
  // unregisters the lost paths, so it is used only if `is_space_short`, or once the runs occupy
  // more than half of the pool records. In the second case, a device that cannot drain revokes the
  // channel.
  Task<Status> DrainDevice(bool is_space_short);

 private:
  [[nodiscard]] bool OccupiesHalfOfPool() const;

  TransactionRunner& runner_;
  Membership& membership_;
  ReservationTracker& reservations_;
  // The size of the pool bounds their number.
  std::vector<BlockRun> undrained_runs_;
  bool is_drain_supported_ = true;
};

}  // namespace diskbound
