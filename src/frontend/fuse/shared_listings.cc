#include "frontend/fuse/shared_listings.h"

namespace diskbound {

Task<SharedListings::ListingResult> SharedListings::ListDirectory(InodeId directory) {
  std::shared_ptr<Queue>& entry = queues_[directory];
  if (!entry) {
    entry = std::make_shared<Queue>(runtime_);
  }
  const std::shared_ptr<Queue> queue = entry;
  ++queue->request_count;
  const uint64_t earlier_count = queue->started_count;
  const Semaphore::Permit permit = co_await queue->mutex.Acquire();
  if (queue->started_count == earlier_count) {
    ++queue->started_count;
    queue->result = co_await list_(directory);
  }
  if (--queue->request_count == 0) {
    queues_.erase(directory);
  }
  co_return queue->result;
}

}  // namespace diskbound
