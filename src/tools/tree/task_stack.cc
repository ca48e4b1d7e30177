#include "tools/tree/task_stack.h"

#include <thread>

namespace diskbound {

void TaskStack::Push(Function task) {
  const std::scoped_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  task_available_.notify_one();
}

void TaskStack::RunTasks() {
  std::unique_lock lock(mutex_);
  while (true) {
    task_available_.wait(lock, [this] { return IsFinished() || (status_ && !tasks_.empty()); });
    if (IsFinished()) {
      task_available_.notify_all();
      finished_.notify_one();
      return;
    }
    Function task = std::move(tasks_.back());
    tasks_.pop_back();
    ++running_count_;
    lock.unlock();
    Status status = task();
    // The captures may close descriptors, which waits for the node.
    task = nullptr;
    lock.lock();
    --running_count_;
    if (status_ && !status) {
      status_ = std::move(status);
    }
  }
}

Status TaskStack::Run(size_t thread_count, const std::function<void()>& report_progress) {
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread(&TaskStack::RunTasks, this);
  }
  std::unique_lock lock(mutex_);
  while (!finished_.wait_for(lock, std::chrono::seconds(1), [this] { return IsFinished(); })) {
    lock.unlock();
    report_progress();
    lock.lock();
  }
  lock.unlock();
  threads.clear();
  tasks_.clear();
  return std::exchange(status_, {});
}

}  // namespace diskbound
