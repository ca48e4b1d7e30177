// Zeroed memory whose page faults have been taken ahead of time.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <thread>
#include <vector>

namespace diskbound::disk_server {

// In a virtual machine the first touch of a huge page can take milliseconds, during which a worker
// would serve none of its connections. Background threads keep a reserve of touched pages, which
// grows with use so that a small LUN stays small. Thread-safe.
class HugePagePool {
 public:
  static constexpr size_t kHugePageSize = 2 << 20;

  // Returns once `preallocated_size` bytes have been touched.
  HugePagePool(size_t thread_count, uint64_t preallocated_size);
  HugePagePool(const HugePagePool&) = delete;
  HugePagePool& operator=(const HugePagePool&) = delete;
  ~HugePagePool();

  // The page lives as long as the pool. Ends the process if memory is exhausted.
  uint8_t* Allocate();

 private:
  uint8_t* TakeUntouchedPage();
  void FillReserve();

  const size_t preallocated_count_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable has_ready_page_;
  bool is_stopping_ = false;
  std::vector<void*> mappings_;
  void* untouched_start_ = nullptr;
  size_t untouched_size_ = 0;
  std::vector<uint8_t*> ready_pages_;
  size_t reserve_count_ = 0;  // Ready, or being touched.
  size_t allocated_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace diskbound::disk_server
