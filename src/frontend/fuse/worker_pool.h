// Runs blocking reads of /proc outside the event loop's thread.
#pragma once

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <optional>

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
    asio::post(*pool_, [&context = loop_.GetContext(), function = std::move(function),
                        weak_result = std::weak_ptr(result)] {
      asio::post(context, [weak_result, value = function()]() mutable {
        if (const auto pending = weak_result.lock()) {
          pending->value = std::move(value);
          pending->is_finished.Set();
        }
      });
    });
    for (int64_t count = 0; count < timeout / kWaitDuration && !result->value; ++count) {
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

  static constexpr size_t kThreadCount = 4;
  // Several short waits, so that a pause of this process consumes only one of them.
  static constexpr Duration kWaitDuration = std::chrono::milliseconds(100);

  EventLoop& loop_;
  // Started on first use.
  std::unique_ptr<asio::thread_pool> pool_;
};

}  // namespace diskbound
