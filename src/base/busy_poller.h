// Waits for frequent events without sleeping.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/runtime.h"

namespace diskbound {

// Decides from a thread's recent waits whether its next wait starts by polling.
class BusyPollPolicy {
 public:
  [[nodiscard]] bool ShouldPoll(Instant now) const {
    return mean_sample_ < kMaxMeanSample && now >= suspension_end_;
  }
  // `off_cpu_time` is the duration of the sleep or of the last yield in the wait from `start` on.
  void RecordWait(Instant start, Duration off_cpu_time);
  // Records a wait that has polled without an event. Polling may have caused that: a yield does not
  // pass the CPU to a thread of another cgroup.
  void RecordFailedPoll(Instant start) { RecordWait(start, kMaxSample); }

 private:
  // Half of the scheduler's usual time slice.
  static constexpr Duration kMaxMeanSample = std::chrono::microseconds(1500);
  static constexpr Duration kMaxSample = 4 * kMaxMeanSample;

  Duration mean_sample_ = kMaxSample;
  Instant suspension_end_{};
};

// A wakeup costs more than most requests: it interrupts an idle CPU, and often moves the thread
// away from its caches. So a thread whose events are close together polls instead, and yields its
// CPU between two polls. journal/busy-polling.md has the measurements.
class BusyPoller {
 public:
  // `cpu_count` is that of the host.
  explicit BusyPoller(int cpu_count = GetOnlineCpuCount())
      : is_enabled_(cpu_count >= kMinCpuCount) {}

  // Returns after an event, or at `timeout`. `poll` handles the events that are ready, and returns
  // whether there was one. `block` sleeps until an event or the end of `timeout`.
  void WaitForEvent(Duration timeout, absl::FunctionRef<bool()> poll,
                    absl::FunctionRef<void()> block);

 private:
  // Polling can take one CPU from the programs of other cgroups, which a small host cannot spare.
  static constexpr int kMinCpuCount = 8;

  static int GetOnlineCpuCount();

  const bool is_enabled_;
  BusyPollPolicy policy_;
};

}  // namespace diskbound
