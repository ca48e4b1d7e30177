// Measures the part of a device's latency that differs from command to command.
#pragma once

#include <array>
#include <cstdint>

#include "base/runtime.h"

namespace diskbound {

// A queue delays consecutive commands alike and keeps their order, however fast its length changes.
// So the time by which a command is overtaken by the next one is jitter and no queueing delay.
// All commands of one estimator must take the same route through the host and the device.
class JitterEstimator {
 public:
  // Returns the command's sequence number.
  uint64_t RecordSend(Instant now);
  // Omitted for a command that the device did not answer.
  void RecordCompletion(uint64_t sequence, Instant now);

  // The recent mean absolute difference between the latencies of two simultaneous commands: a third
  // of the range of a uniform distribution, or the mean of an exponential one.
  [[nodiscard]] Duration GetJitter() const { return jitter_; }

 private:
  struct Entry {
    Instant send_time{};
    Instant completion_time = Instant::max();
  };

  // The latest commands, by sequence number modulo the size.
  std::array<Entry, 64> entries_;
  uint64_t next_sequence_ = 0;
  int sample_count_ = 0;
  Duration jitter_{};
};

}  // namespace diskbound
