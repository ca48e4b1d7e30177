#include "base/runtime.h"

#include "base/synchronization.h"

namespace diskbound {

using TimerHook = boost::intrusive::set_base_hook<internal::AutoUnlink>;

constexpr Duration kMinDistantTimeout = std::chrono::milliseconds(50);

struct Runtime::Root {
  struct promise_type {
    promise_type(Runtime& runtime, Task<>& /*task*/) {
      link.start.handle = std::coroutine_handle<promise_type>::from_promise(*this);
      runtime.roots_.push_back(link);
      runtime.Wake(link.start);
    }
    Root get_return_object() { return {}; }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

    CallContext& GetContext() { return context; }

    RootLink link;
    CallContext context;
  };
};

Runtime::Root Runtime::RunDetached(Runtime& /*runtime*/, Task<> task) { co_await task; }

void Runtime::Spawn(Task<> task) { RunDetached(*this, std::move(task)); }

Task<> Runtime::Sleep(Duration duration) {
  WaitQueue queue(*this);
  co_await queue.WaitFor(duration);
}

void Runtime::DestroyTasks() {
  while (!roots_.empty()) {
    roots_.back().start.handle.destroy();
  }
}

void Runtime::RunReady() {
  const Instant now = Now();
  do {
    while (!ready_.empty()) {
      Waiter& waiter = ready_.front();
      ready_.pop_front();
      waiter.handle.resume();
    }
    if (min_distant_deadline_ <= now) {
      distant_timers_.clear_and_dispose([this](Waiter* waiter) { timers_.insert(*waiter); });
    }
    while (!timers_.empty() && timers_.begin()->deadline <= now) {
      timers_.begin()->timed_out = true;
      Wake(*timers_.begin());
    }
  } while (!ready_.empty());
}

std::optional<Instant> Runtime::GetNextDeadline() const {
  if (!ready_.empty()) {
    return Now();
  }
  if (!distant_timers_.empty() &&
      (timers_.empty() || min_distant_deadline_ < timers_.begin()->deadline)) {
    return min_distant_deadline_;
  }
  return timers_.empty() ? std::nullopt : std::optional(timers_.begin()->deadline);
}

void Runtime::Wake(Waiter& waiter) {
  waiter.internal::ListHook::unlink();
  waiter.internal::DistantTimerHook::unlink();
  waiter.TimerHook::unlink();
  ready_.push_back(waiter);
}

void Runtime::SetTimeout(Waiter& waiter, Duration timeout) {
  waiter.deadline = Now() + timeout;
  if (timeout < kMinDistantTimeout) {
    timers_.insert(waiter);
    return;
  }
  if (distant_timers_.empty() || waiter.deadline < min_distant_deadline_) {
    min_distant_deadline_ = waiter.deadline;
  }
  distant_timers_.push_back(waiter);
}

}  // namespace diskbound
