// A seeded Runtime whose clock jumps to the next deadline, for tests with one process.
#pragma once

#include "base/result.h"
#include "base/runtime.h"

namespace diskbound {

class VirtualRuntime final : public Runtime {
 public:
  explicit VirtualRuntime(uint64_t seed = 0) : Runtime(seed) {}
  ~VirtualRuntime() override { DestroyTasks(); }

  [[nodiscard]] Instant Now() const override { return now_; }
  [[nodiscard]] int64_t GetWallTime() const override { return now_.count(); }

  template <typename T>
  T Run(Task<T> task) {
    CallContext context;
    internal::Join join{std::noop_coroutine(), 0, &context};
    task.Start(join);
    for (RunReady(); join.pending_count > 0; RunReady()) {
      CHECK(GetNextDeadline());
      now_ = *GetNextDeadline();
    }
    return task.await_resume();
  }

 private:
  Instant now_{};
};

}  // namespace diskbound
