// Synchronization between the coroutines of one Runtime. None of it is thread-safe.
#pragma once

#include <memory>
#include <optional>

#include "base/runtime.h"

namespace diskbound {

// A condition variable. Notification queues the waiters; it never resumes them inline.
class WaitQueue {
 public:
  class [[nodiscard]] Awaiter {
   public:
    Awaiter(WaitQueue& queue, std::optional<Duration> timeout) : queue_(queue), timeout_(timeout) {}
    [[nodiscard]] bool await_ready() const noexcept { return false; }
    void await_suspend(std::coroutine_handle<> handle) {
      waiter_.handle = handle;
      queue_.waiters_.push_back(waiter_);
      if (timeout_) {
        queue_.runtime_.SetTimeout(waiter_, *timeout_);
      }
    }
    // Returns false after a timeout.
    bool await_resume() const noexcept { return !waiter_.timed_out; }

   private:
    WaitQueue& queue_;
    std::optional<Duration> timeout_;
    Waiter waiter_;
  };

  explicit WaitQueue(Runtime& runtime) : runtime_(runtime) {}

  Awaiter Wait() { return {*this, std::nullopt}; }
  Awaiter WaitFor(Duration timeout) { return {*this, timeout}; }
  [[nodiscard]] bool HasWaiters() const { return !waiters_.empty(); }

  void NotifyOne() {
    if (HasWaiters()) {
      runtime_.Wake(waiters_.front());
    }
  }
  void NotifyAll() {
    while (HasWaiters()) {
      NotifyOne();
    }
  }

 private:
  Runtime& runtime_;
  internal::List<Waiter> waiters_;
};

// A flag that is set once.
class Event {
 public:
  explicit Event(Runtime& runtime) : queue_(runtime) {}

  void Set() {
    is_set_ = true;
    queue_.NotifyAll();
  }
  [[nodiscard]] bool IsSet() const { return is_set_; }
  Task<> Wait() {
    if (!is_set_) {
      co_await queue_.Wait();
    }
  }
  // Returns whether the event is set.
  Task<bool> WaitFor(Duration timeout) {
    if (!is_set_) {
      co_await queue_.WaitFor(timeout);
    }
    co_return is_set_;
  }

 private:
  WaitQueue queue_;
  bool is_set_ = false;
};

// A first-in, first-out counting semaphore. With one permit it is a mutex.
class Semaphore {
  struct Releaser {
    void operator()(Semaphore* semaphore) const { semaphore->Release(); }
  };

 public:
  // Releases its permit when it is destroyed or reset.
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  Semaphore(Runtime& runtime, size_t permit_count) : queue_(runtime), free_count_(permit_count) {}

  Task<Permit> Acquire() {
    if (free_count_ > 0) {
      --free_count_;
    } else {
      co_await queue_.Wait();
    }
    co_return Permit(this);
  }
  [[nodiscard]] bool IsAvailable() const { return free_count_ > 0; }

 private:
  void Release() {
    if (queue_.HasWaiters()) {
      queue_.NotifyOne();
    } else {
      ++free_count_;
    }
  }

  WaitQueue queue_;
  size_t free_count_;
};

}  // namespace diskbound
