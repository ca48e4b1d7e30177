// Ownership of background tasks.
#pragma once

#include <memory>

#include "base/synchronization.h"

namespace diskbound {

// Counts the tasks that refer to an object, so that its owner can wait for them before destroying
// it. Runtime::DestroyTasks also ends them.
class TaskGroup {
  struct Releaser {
    void operator()(TaskGroup* group) const {
      if (--group->reference_count_ == 0) {
        group->idle_.NotifyAll();
      }
    }
  };

 public:
  // Delays Join until it is destroyed or reset.
  using Reference = std::unique_ptr<TaskGroup, Releaser>;

  explicit TaskGroup(Runtime& runtime) : runtime_(runtime), idle_(runtime) {}
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;
  ~TaskGroup() { CHECK(IsIdle()); }

  void Spawn(Task<> task) { runtime_.Spawn(RunMember(AddReference(), std::move(task))); }

  // For a user of the object that is not one of the group's tasks.
  Reference AddReference() {
    ++reference_count_;
    return Reference(this);
  }

  [[nodiscard]] bool IsIdle() const { return reference_count_ == 0; }

  // Returns when the group has no task and no reference.
  Task<> Join() {
    while (!IsIdle()) {
      co_await idle_.Wait();
    }
  }

 private:
  static Task<> RunMember([[maybe_unused]] Reference reference, Task<> task) { co_await task; }

  Runtime& runtime_;
  WaitQueue idle_;
  size_t reference_count_ = 0;
};

}  // namespace diskbound
