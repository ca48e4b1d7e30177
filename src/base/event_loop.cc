#include "base/event_loop.h"

#include <sodium.h>

#include <asio/executor_work_guard.hpp>
#include <ctime>

namespace diskbound {
namespace {

constexpr int kMaxBusyHandlerCount = 4;

Duration ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

uint64_t GenerateSeed() {
  uint64_t seed = 0;
  randombytes_buf(&seed, sizeof(seed));
  return seed;
}

}  // namespace

EventLoop::EventLoop() : Runtime(GenerateSeed()) {}

Instant EventLoop::Now() const { return ReadClock(CLOCK_BOOTTIME); }

int64_t EventLoop::GetWallTime() const { return ReadClock(CLOCK_REALTIME).count(); }

void EventLoop::RunUntil(const std::function<bool()>& is_done) {
  context_.restart();
  const auto work = asio::make_work_guard(context_);
  for (RunReady(); !is_done(); RunReady()) {
    RunNextHandler();
  }
}

void EventLoop::RunNextHandler() {
  if (!idle_functions_.empty()) {
    if (++busy_handler_count_ > kMaxBusyHandlerCount || context_.poll_one() == 0) {
      busy_handler_count_ = 0;
      for (const std::function<void()>& function : std::exchange(idle_functions_, {})) {
        function();
      }
    }
    return;
  }
  const std::optional<Instant> deadline = GetNextDeadline();
  poller_.WaitForEvent(
      deadline ? *deadline - Now() : Duration::max(), [this] { return context_.poll_one() > 0; },
      [this] { BlockUntilNextHandler(); });
}

void EventLoop::BlockUntilNextHandler() {
  // Arming can reprogram the hardware timer, so only a loop that will sleep does it, and a timer
  // that fires too early is left as it is.
  if (const std::optional<Instant> deadline = GetNextDeadline();
      deadline && *deadline < armed_deadline_.value_or(Instant::max())) {
    if (context_.poll_one() > 0) {
      return;
    }
    ArmTimer(*deadline);
  }
  context_.run_one();
}

void EventLoop::ArmTimer(Instant deadline) {
  armed_deadline_ = deadline;
  timer_.expires_after(deadline - Now());
  timer_.async_wait([this](const asio::error_code& error) {
    if (!error) {
      armed_deadline_.reset();
    }
  });
}

}  // namespace diskbound
