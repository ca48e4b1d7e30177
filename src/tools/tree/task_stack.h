// Runs functions that add further ones, on several threads.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <vector>

#include "base/result.h"

namespace diskbound {

// The newest task runs first, so the pending tasks of a tree walk are proportional to the tree's
// depth. Thread-safe.
class TaskStack {
 public:
  using Function = std::function<Status()>;

  void Push(Function task);

  // Returns once no task is pending or running. The first error discards the pending tasks and is
  // returned. Calls `report_progress` about once a second.
  Status Run(size_t thread_count, const std::function<void()>& report_progress);

 private:
  void RunTasks();
  [[nodiscard]] bool IsFinished() const {
    return running_count_ == 0 && (tasks_.empty() || !status_);
  }

  std::mutex mutex_;
  std::condition_variable task_available_;
  std::condition_variable finished_;
  std::vector<Function> tasks_;
  size_t running_count_ = 0;
  Status status_;
};

}  // namespace diskbound
