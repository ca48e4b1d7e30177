// Makes the kernel stop using its cache of the registered files, while no request is answered.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "frontend/kernel/cache_registry.h"
#include "frontend/linux/helper_calls.h"

namespace diskbound {

// Each dirty page blocks a thread of a CacheExpiration, so this limits their number. It has no
// effect without root.
void LimitDirtyPages(dev_t mount_device);

// An invalidation blocks at the first page whose read or writeback the node has not answered. So
// each range that takes long is invalidated again in parts, which reaches the pages behind it.
class CacheExpiration {
 public:
  // Raises no size once the node has renewed `registry.expiry_time` beyond `expiry_time`.
  CacheExpiration(HelperMount mount, CacheRegistry& registry, Instant expiry_time);
  CacheExpiration(const CacheExpiration&) = delete;
  CacheExpiration& operator=(const CacheExpiration&) = delete;
  // Requires that Poll has returned false.
  ~CacheExpiration() = default;

  // Must be called about every millisecond. Returns whether any call is running or has not started.
  bool Poll();

 private:
  struct Call {
    HelperCall::Arguments range;
    std::chrono::steady_clock::time_point split_time;
  };

  void RunQueuedCalls();
  // Returns the number of calls that it has found blocked.
  size_t SplitBlockedCalls();
  void StartThreads(size_t count);
  void RaiseSizes();

  const HelperMount mount_;
  CacheRegistry& registry_;
  const Instant expiry_time_;
  // The files whose sizes remain to be raised, by slot, as they were at the start.
  std::map<size_t, RegisteredFile> files_;

  std::mutex mutex_;
  std::deque<HelperCall::Arguments> queued_ranges_;
  // The calls that have not been found blocked. Each expires when it ends.
  std::deque<std::weak_ptr<const Call>> active_calls_;
  // The node id of each running call.
  std::multiset<uint64_t> running_node_ids_;
  size_t thread_count_ = 0;
  size_t missing_thread_count_ = 1;
};

}  // namespace diskbound
