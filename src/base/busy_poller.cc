#include "base/busy_poller.h"

#include <unistd.h>

#include <algorithm>
#include <thread>

namespace diskbound {
namespace {

Instant ReadSteadyClock() { return std::chrono::steady_clock::now().time_since_epoch(); }

}  // namespace

void BusyPollPolicy::RecordWait(Instant start, Duration off_cpu_time) {
  constexpr int kAveragingCount = 32;
  constexpr int kSuspensionFactor = 32;
  constexpr Duration kMaxSuspensionTime = std::chrono::milliseconds(250);
  if (start < suspension_end_) {
    return;
  }
  const bool has_polled = ShouldPoll(start);
  mean_sample_ += (std::min(off_cpu_time, kMaxSample) - mean_sample_) / kAveragingCount;
  // A CPU-bound program keeps the CPU for a time slice after each yield, whereas a wakeup preempts
  // it. The waits would thus be short again at once.
  if (has_polled && !ShouldPoll(start)) {
    suspension_end_ = start + std::min(off_cpu_time * kSuspensionFactor, kMaxSuspensionTime);
  }
}

int BusyPoller::GetOnlineCpuCount() { return static_cast<int>(sysconf(_SC_NPROCESSORS_ONLN)); }

void BusyPoller::WaitForEvent(Duration timeout, absl::FunctionRef<bool()> poll,
                              absl::FunctionRef<void()> block) {
  // The CPU time of one wait. It exceeds the round trip of a LUN with a latency of 1 ms.
  constexpr Duration kMaxPollTime = std::chrono::microseconds(1500);
  // Other threads have used the rest of a longer iteration.
  constexpr Duration kMaxIterationTime = std::chrono::microseconds(10);
  const Instant start = ReadSteadyClock();
  static const bool off = getenv("NO_POLL");
  if (off || !is_enabled_ || !policy_.ShouldPoll(start)) {
    block();
    policy_.RecordWait(start, ReadSteadyClock() - start);
    return;
  }
  Duration poll_time{};
  Duration iteration_time{};
  for (Instant now = start; !poll() && now - start < timeout; now += iteration_time) {
    if (poll_time >= kMaxPollTime) {
      policy_.RecordFailedPoll(start);
      block();
      return;
    }
    static const Duration spin = std::chrono::microseconds(getenv("X_SPIN") ? atoi(getenv("X_SPIN")) : 0);
    if (now - start >= spin) std::this_thread::yield();
    iteration_time = ReadSteadyClock() - now;
    poll_time += std::min(iteration_time, kMaxIterationTime);
  }
  if (poll_time > Duration::zero()) {
    policy_.RecordWait(start, iteration_time);
  }
}

}  // namespace diskbound
