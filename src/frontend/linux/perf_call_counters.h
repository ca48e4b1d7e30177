// The CallCounters of a real host, which are perf events on the tracepoints of system calls.
#pragma once

#include <array>

#include "base/call_counter_state.h"
#include "frontend/callers/call_counter.h"

namespace diskbound {

class PerfCallCounters final : public CallCounterSource {
 public:
  // Of raw_syscalls:sys_enter and raw_syscalls:sys_exit.
  using TracepointIds = std::array<uint64_t, 2>;

  // Tests the events unless `state` gives a reason not to use them.
  explicit PerfCallCounters(CallCounterState state);

  [[nodiscard]] CallCounterState GetState() const { return state_; }
  [[nodiscard]] size_t GetMaxCounterCount() const override;
  [[nodiscard]] std::shared_ptr<CallCounter> OpenCounter(pid_t thread_id) const override;

 private:
  CallCounterState state_;
  TracepointIds tracepoint_ids_{};
  // Each open counter has a reference.
  const std::shared_ptr<void> counter_token_ = std::make_shared<bool>();
  // Keeps the tracepoints registered, because the first open and the last close take milliseconds.
  std::shared_ptr<CallCounter> own_counter_;
};

}  // namespace diskbound
