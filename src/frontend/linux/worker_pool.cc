#include "frontend/linux/worker_pool.h"

#include <spdlog/spdlog.h>

#include <system_error>

namespace diskbound {

void WorkerPool::StartDedicatedThread(const std::shared_ptr<Job>& job) {
  constexpr size_t kMaxDedicatedThreadCount = 1024;
  std::erase_if(dedicated_threads_, [](const std::future<void>& thread) {
    return thread.wait_for(Duration::zero()) == std::future_status::ready;
  });
  if (dedicated_threads_.size() == kMaxDedicatedThreadCount) {
    return;
  }
  try {
    dedicated_threads_.push_back(std::async(std::launch::async, &Job::RunOnce, job));
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start a thread to inspect a process: {}", error.what());
  }
}

}  // namespace diskbound
