// Runs blocking reads of /proc outside the event loop's thread.
#pragma once

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <functional>
#include <future>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "base/synchronization.h"

namespace diskbound {

class WorkerPool {
 public:
  explicit WorkerPool(EventLoop& loop) : loop_(loop) {}

  // Returns the result of `function`, which must own its arguments, or nothing after `timeout`.
  // Such a read blocks while a process is in execve(2), which may wait for the current request.
  template <typename Function, typename Value = std::invoke_result_t<Function>>
  Task<std::optional<Value>> RunFunction(Function function,
                                         Duration timeout = std::chrono::seconds(5)) {
    if (!pool_) {
      pool_ = std::make_unique<asio::thread_pool>(kThreadCount);
    }
    const auto result = std::make_shared<PendingResult<Value>>(loop_);
    const auto job = std::make_shared<Job>();
    job->function = [&context = loop_.GetContext(), function = std::move(function),
                     weak_result = std::weak_ptr(result)] {
      asio::post(context, [weak_result, value = function()]() mutable {
        if (const auto pending = weak_result.lock()) {
          pending->value = std::move(value);
          pending->is_finished.Set();
        }
      });
    };
    asio::post(*pool_, [job] { job->RunOnce(); });
    for (int64_t count = 0; count < timeout / kWaitDuration && !result->value; ++count) {
      if (count == 1 && !job->has_started) {
        StartDedicatedThread(job);
      }
      co_await result->is_finished.WaitFor(kWaitDuration);
    }
    co_return std::move(result->value);
  }

 private:
  template <typename Value>
  struct PendingResult {
    explicit PendingResult(Runtime& runtime) : is_finished(runtime) {}

    Event is_finished;
    std::optional<Value> value;
  };

  struct Job {
    void RunOnce() {
      if (!has_started.exchange(true)) {
        std::exchange(function, nullptr)();
      }
    }

    std::function<void()> function;
    std::atomic<bool> has_started = false;
  };

  // A process can block all threads of the pool, by a page fault in the memory that they read.
  void StartDedicatedThread(const std::shared_ptr<Job>& job);

  static constexpr size_t kThreadCount = 4;
  // Several short waits, so that a pause of this process consumes only one of them.
  static constexpr Duration kWaitDuration = std::chrono::milliseconds(100);

  EventLoop& loop_;
  // Started on first use.
  std::unique_ptr<asio::thread_pool> pool_;
  std::vector<std::future<void>> dedicated_threads_;
};

}  // namespace diskbound
