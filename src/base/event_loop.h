// The production Runtime: real clocks, with I/O readiness from Asio.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <optional>
#include <vector>

#include "base/busy_poller.h"
#include "base/runtime.h"

namespace diskbound {

class EventLoop final : public Runtime {
 public:
  EventLoop();
  ~EventLoop() override { DestroyTasks(); }

  // CLOCK_BOOTTIME, so that a suspended host sees its lease expire.
  [[nodiscard]] Instant Now() const override;
  [[nodiscard]] int64_t GetWallTime() const override;

  // Handlers run on the loop's thread and may wake coroutines. Other threads may only post to it.
  asio::io_context& GetContext() { return context_; }

  // Calls `function` once no handler is ready, or after a bounded number of them, so that one call
  // serves all of their work. Only for the loop's thread.
  void CallWhenIdle(std::function<void()> function) {
    idle_functions_.push_back(std::move(function));
  }

  // Runs the loop on the calling thread until `task` finishes, and returns its result.
  template <typename T>
  T Run(Task<T> task) {
    CallContext context;
    internal::Join join{std::noop_coroutine(), 0, &context};
    task.Start(join);
    RunUntil([&] { return join.pending_count == 0; });
    return task.await_resume();
  }

 private:
  void RunUntil(const std::function<bool()>& is_done);
  void RunNextHandler();
  void BlockUntilNextHandler();
  void ArmTimer(Instant deadline);

  asio::io_context context_{1};
  asio::steady_timer timer_{context_};
  BusyPoller poller_;
  std::optional<Instant> armed_deadline_;
  std::vector<std::function<void()>> idle_functions_;
  // The handlers that have run while `idle_functions_` was not empty.
  int busy_handler_count_ = 0;
};

}  // namespace diskbound
