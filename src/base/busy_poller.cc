#include "base/busy_poller.h"

#include <algorithm>
#include <thread>

namespace diskbound {
namespace {

Instant ReadSteadyClock() { return std::chrono::steady_clock::now().time_since_epoch(); }

}  // namespace

void BusyPollPolicy::RecordWait(Instant start, Duration wait_time) {
  constexpr int kAveragingCount = 32;
  constexpr int kSuspensionFactor = 32;
  constexpr Duration kMaxSuspensionTime = std::chrono::milliseconds(250);
  if (start < suspension_end_) {
    return;
  }
  const bool has_polled = ShouldPoll(start);
  mean_wait_time_ += (std::min(wait_time, kMaxSample) - mean_wait_time_) / kAveragingCount;
  // A CPU-bound program keeps the CPU for a time slice after each yield, whereas a wakeup preempts
  // it. The waits would thus be short again at once.
  if (has_polled && !ShouldPoll(start)) {
    suspension_end_ = start + std::min(wait_time * kSuspensionFactor, kMaxSuspensionTime);
  }
}

void BusyPoller::WaitForEvent(Duration timeout, absl::FunctionRef<bool()> poll,
                              absl::FunctionRef<void()> block) {
  const Instant start = ReadSteadyClock();
  if (!policy_.ShouldPoll(start)) {
    block();
    policy_.RecordWait(start, ReadSteadyClock() - start);
    return;
  }
  Duration wait_time{};
  for (; !poll() && wait_time < timeout; wait_time = ReadSteadyClock() - start) {
    if (wait_time >= BusyPollPolicy::kMaxPollTime) {
      policy_.RecordFailedPoll(start);
      block();
      return;
    }
    std::this_thread::yield();
  }
  policy_.RecordWait(start, wait_time);
}

}  // namespace diskbound
