// Waits for frequent events without sleeping.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/runtime.h"

namespace diskbound {

// Decides from a thread's recent waits whether its next wait starts by polling.
class BusyPollPolicy {
 public:
  // Exceeds the round trip of a flash LUN.
  static constexpr Duration kMaxPollTime = std::chrono::microseconds(500);

  [[nodiscard]] bool ShouldPoll(Instant now) const {
    return mean_wait_time_ < kMaxPollTime && now >= suspension_end_;
  }
  void RecordWait(Instant start, Duration wait_time);
  // Records a wait that has polled for kMaxPollTime without an event. Polling may have caused that:
  // a yield does not pass the CPU to a thread of another cgroup.
  void RecordFailedPoll(Instant start) { RecordWait(start, kMaxSample); }

 private:
  static constexpr Duration kMaxSample = 4 * kMaxPollTime;

  Duration mean_wait_time_ = kMaxSample;
  Instant suspension_end_{};
};

// A wakeup costs more than most requests: it interrupts an idle CPU, and often moves the thread
// away from its caches. So a thread whose events are close together polls instead, and yields its
// CPU between two polls. journal/busy-polling.md has the measurements.
class BusyPoller {
 public:
  // Returns after an event, or at `timeout`. `poll` handles the events that are ready, and returns
  // whether there was one. `block` sleeps until an event or the end of `timeout`.
  void WaitForEvent(Duration timeout, absl::FunctionRef<bool()> poll,
                    absl::FunctionRef<void()> block);

 private:
  BusyPollPolicy policy_;
};

}  // namespace diskbound
