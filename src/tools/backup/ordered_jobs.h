// Runs a bounded number of functions concurrently, and takes their results in order.
#pragma once

#include <deque>
#include <functional>
#include <future>

#include "base/result.h"

namespace diskbound {

// Not thread-safe. The destructor waits for the running jobs.
template <typename Value>
class OrderedJobs {
 public:
  struct Job {
    std::string path;
    std::shared_future<Result<Value>> result;
  };

  // `consume` runs on the caller's thread.
  OrderedJobs(size_t max_count, std::function<Status(const Result<Value>&)> consume)
      : max_count_(max_count), consume_(std::move(consume)) {}

  OrderedJobs(const OrderedJobs&) = delete;
  OrderedJobs& operator=(const OrderedJobs&) = delete;
  ~OrderedJobs() {
    for (const Job& job : jobs_) {
      job.result.wait();
    }
  }

  // Returns the error of an earlier job. `path` is only for GetJobs.
  Status Start(std::string path, std::function<Result<Value>()> function) {
    RETURN_IF_ERROR(ConsumeUntil(max_count_ - 1));
    // A future keeps its function, whose buffers should be freed at once.
    auto run = [function = std::move(function)]() mutable {
      return std::exchange(function, nullptr)();
    };
    jobs_.push_back({std::move(path), std::async(std::launch::async, std::move(run))});
    return {};
  }
  Status Drain() { return ConsumeUntil(0); }
  // The jobs whose results have not been consumed.
  [[nodiscard]] const std::deque<Job>& GetJobs() const { return jobs_; }

 private:
  Status ConsumeUntil(size_t count) {
    for (; jobs_.size() > count; jobs_.pop_front()) {
      RETURN_IF_ERROR(consume_(jobs_.front().result.get()));
    }
    return {};
  }

  const size_t max_count_;
  const std::function<Status(const Result<Value>&)> consume_;
  std::deque<Job> jobs_;
};

}  // namespace diskbound
