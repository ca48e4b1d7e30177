#include "runtime/event_loop.h"

#include <poll.h>
#include <sodium.h>

#include <asio/executor_work_guard.hpp>
#include <ctime>
#include <thread>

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
    if (KNOB(XGATE, 0)) {
      if (context_.poll_one() == 0) {
        if (g_inflight >= KNOB(XGATE, 0)) {
          pollfd descriptor{g_socket, POLLIN, 0};
          poll(&descriptor, 1, 20);
        }
        context_.run_one();
      }
      context_.poll();
    } else if (is_busy_ && is_busy_()) {
      HandleBatch();
    } else {
      context_.run_one();
    }
  }
}

void EventLoop::HandleBatch() {
  const Duration kBatchInterval = std::chrono::microseconds(KNOB(XSLEEP, 150));
  // Sends what the coroutines have queued.
  context_.poll();
  if (GetNextDeadline().value_or(Instant::max()) <= Now()) {
    return;
  }
  ArmTimer();
  std::this_thread::sleep_for(KNOB(XFULL, 0) ? kBatchInterval : next_batch_time_ - Now());
  context_.run_one();
  next_batch_time_ = Now() + kBatchInterval;
  context_.poll();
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
