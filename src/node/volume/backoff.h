// The delays between the attempts of an operation.
#pragma once

#include "node/volume/volume.h"

namespace diskbound {

// Splits the time since its construction into outages of the device and the rest.
class WaitTimer {
 public:
  explicit WaitTimer(const Volume& volume)
      : volume_(volume),
        start_(volume.GetRuntime().Now()),
        initial_outage_time_(volume.GetOutageTime(start_)),
        initial_stall_times_(volume.GetStallTimes()) {}

  // Excludes outages, during which peers cannot be expected to make progress.
  [[nodiscard]] Duration GetElapsedTime() const {
    return volume_.GetRuntime().Now() - start_ - GetOutageTime();
  }
  // Leaves the time of outages as it is.
  void RestartElapsedTime() { start_ += GetElapsedTime(); }
  // Also counts a stall of one kind of command, which GetElapsedTime does not exclude.
  [[nodiscard]] bool HasIoTimedOut() const;

 private:
  [[nodiscard]] Duration GetOutageTime() const {
    return volume_.GetOutageTime() - initial_outage_time_;
  }

  const Volume& volume_;
  Instant start_;
  Duration initial_outage_time_;
  Volume::StallTimes initial_stall_times_;
};

// Paces the retries of one wait, and bounds them.
class Backoff {
 public:
  // Delays double up to `max_factor` times the device's latency.
  explicit Backoff(const Volume& volume, int max_factor = 64)
      : volume_(volume), timer_(volume), max_factor_(max_factor) {}

  // Sleeps for the next delay, with jitter. Fails with kUnavailable once GetElapsedTime() reaches a
  // lease period, after the I/O timeout, or if the call has been cancelled.
  Task<Status> Wait();

  // Like Wait, for a wait for one peer. It also fails if the current call has lasted a lease period
  // and has no effect yet, once GetElapsedTime() reaches `max_overdue_wait_time`.
  Task<Status> WaitWithinCallDeadline();

  // Records progress, after which the wait may last another lease period.
  void RestartTimeout() { timer_.RestartElapsedTime(); }
  [[nodiscard]] Duration GetElapsedTime() const { return timer_.GetElapsedTime(); }

 private:
  const Volume& volume_;
  WaitTimer timer_;
  int max_factor_;
  int factor_ = 1;
  int expired_wait_count_ = 0;
  int overdue_wait_count_ = 0;
};

}  // namespace diskbound
