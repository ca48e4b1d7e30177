#include "testing/disk_server/huge_page_pool.h"

#include <sys/mman.h>

#include <memory>

#include "testing/disk_server/file.h"

namespace diskbound::disk_server {
namespace {

constexpr size_t kMappingSize = 256 << 20;
constexpr size_t kMaxReserveCount = 256;
// The reserve is at most this fraction of what is in use.
constexpr size_t kReserveDivisor = 4;

}  // namespace

HugePagePool::HugePagePool(size_t thread_count, uint64_t preallocated_size)
    : preallocated_count_(preallocated_size / kHugePageSize) {
  while (threads_.size() < thread_count) {
    threads_.emplace_back(&HugePagePool::FillReserve, this);
  }
  std::unique_lock lock(mutex_);
  has_ready_page_.wait(lock, [this] { return ready_pages_.size() >= preallocated_count_; });
}

HugePagePool::~HugePagePool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_all();
  threads_.clear();
  for (void* mapping : mappings_) {
    munmap(mapping, kMappingSize);
  }
}

uint8_t* HugePagePool::Allocate() {
  const std::lock_guard lock(mutex_);
  ++allocated_count_;
  has_work_.notify_one();
  if (ready_pages_.empty()) {
    return TakeUntouchedPage();
  }
  uint8_t* page = ready_pages_.back();
  ready_pages_.pop_back();
  --reserve_count_;
  return page;
}

uint8_t* HugePagePool::TakeUntouchedPage() {
  while (std::align(kHugePageSize, kHugePageSize, untouched_start_, untouched_size_) == nullptr) {
    untouched_start_ =
        mmap(nullptr, kMappingSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (untouched_start_ == MAP_FAILED) {
      ExitOnError(MakeError(ENOMEM, "no memory left for the contents of the LUN"));
    }
    madvise(untouched_start_, kMappingSize, MADV_HUGEPAGE);
    mappings_.push_back(untouched_start_);
    untouched_size_ = kMappingSize;
  }
  auto* page = static_cast<uint8_t*>(untouched_start_);
  untouched_start_ = page + kHugePageSize;
  untouched_size_ -= kHugePageSize;
  return page;
}

void HugePagePool::FillReserve() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (reserve_count_ >= std::min(allocated_count_ / kReserveDivisor, kMaxReserveCount) &&
        reserve_count_ + allocated_count_ >= preallocated_count_) {
      has_work_.wait(lock);
      continue;
    }
    ++reserve_count_;
    uint8_t* page = TakeUntouchedPage();
    lock.unlock();
    // MADV_POPULATE_WRITE would hold the process's mmap lock throughout.
    for (size_t offset = 0; offset < kHugePageSize; offset += 4096) {
      page[offset] = 0;
    }
    lock.lock();
    ready_pages_.push_back(page);
    has_ready_page_.notify_one();
  }
}

}  // namespace diskbound::disk_server
