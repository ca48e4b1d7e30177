#include "base/event_loop.h"

#include <sodium.h>

#include <asio/executor_work_guard.hpp>
#include <ctime>

namespace diskbound {
namespace {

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
    ArmTimer();
    context_.run_one();
  }
}

// Arming costs a system call, so a timer that fires too early is left as it is.
void EventLoop::ArmTimer() {
  const std::optional<Instant> deadline = GetNextDeadline();
  if (!deadline || (armed_deadline_ && *armed_deadline_ <= *deadline)) {
    return;
  }
  armed_deadline_ = deadline;
  timer_.expires_after(*deadline - Now());
  timer_.async_wait([this](const asio::error_code& error) {
    if (!error) {
      armed_deadline_.reset();
    }
  });
}

}  // namespace diskbound
