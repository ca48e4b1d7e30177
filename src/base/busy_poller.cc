#include "base/busy_poller.h"

#include <algorithm>
#include <thread>

namespace diskbound {
namespace {

Instant ReadSteadyClock() { return std::chrono::steady_clock::now().time_since_epoch(); }

}  // namespace

void BusyPollPolicy::RecordBlockingWait(Duration wait_time) {
  constexpr int kAveragingCount = 8;
  mean_wait_time_ += (std::min(wait_time, kMaxSample) - mean_wait_time_) / kAveragingCount;
}

void BusyPollPolicy::RecordPollingWait(Duration wait_time, Instant now) {
  constexpr int kSuspensionFactor = 64;
  constexpr Duration kMaxSuspensionTime = std::chrono::seconds(1);
  RecordBlockingWait(wait_time);
  // A CPU-bound program keeps the CPU for a time slice after each yield, whereas a wakeup would
  // preempt it.
  if (wait_time >= 2 * kMaxPollTime && mean_wait_time_ >= kMaxPollTime) {
    suspension_end_ = now + std::min(wait_time * kSuspensionFactor, kMaxSuspensionTime);
  }
}

void BusyPoller::WaitForEvent(Duration timeout, absl::FunctionRef<bool()> poll,
                              absl::FunctionRef<void()> block) {
  const Instant start = ReadSteadyClock();
  if (policy_.ShouldPoll(start)) {
    for (Duration wait_time{};; wait_time = ReadSteadyClock() - start) {
      if (poll() || wait_time >= timeout) {
        policy_.RecordPollingWait(wait_time, start + wait_time);
        return;
      }
      if (wait_time >= BusyPollPolicy::kMaxPollTime) {
        break;
      }
      std::this_thread::yield();
    }
  }
  block();
  policy_.RecordBlockingWait(ReadSteadyClock() - start);
}

}  // namespace diskbound
