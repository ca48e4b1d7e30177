#include "frontend/dentries/shared_listings.h"

#include "base/peer_wait.h"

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
  ListingResult result = queue->result;
  if (queue->result_number <= earlier_count) {
    ++queue->started_count;
    result = co_await list_(directory);
    const CallWaiter* const waiter = (co_await GetCallContext()).waiter;
    if (result || waiter == nullptr || !waiter->is_abandoned()) {
      queue->result_number = queue->started_count;
      queue->result = result;
    }
  }
  if (--queue->request_count == 0) {
    queues_.erase(directory);
  }
  co_return result;
}

}  // namespace diskbound
