// The delays between the attempts of an operation.
#pragma once

#include "volume/volume.h"

namespace diskbound {

// Paces the retries of one operation, and bounds them by a lease period.
class Backoff {
 public:
  // Delays double up to `max_factor` times the device's latency.
  explicit Backoff(const Volume& volume, int max_factor = 64)
      : volume_(volume), start_(volume.GetRuntime().Now()), max_factor_(max_factor) {}

  // Sleeps for the next delay, with jitter. Fails with EAGAIN once a lease period has passed.
  Task<Status> Wait();
  [[nodiscard]] Duration GetElapsedTime() const { return volume_.GetRuntime().Now() - start_; }

 private:
  const Volume& volume_;
  Instant start_;
  int max_factor_;
  int factor_ = 1;
  int expired_wait_count_ = 0;
};

}  // namespace diskbound
