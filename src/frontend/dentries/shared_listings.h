// Lets the READDIR requests for one directory share a listing.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>

#include "base/result.h"
#include "base/synchronization.h"
#include "node/api/types.h"

namespace diskbound {

// At most one listing of a directory runs at a time. Requests that arrive meanwhile share the next
// one, never the running one, which may have missed a change that preceded them.
class SharedListings {
 public:
  using ListingResult = Result<std::shared_ptr<const Listing>>;
  using ListFunction = std::function<Task<ListingResult>(InodeId directory)>;

  SharedListings(Runtime& runtime, ListFunction list) : runtime_(runtime), list_(std::move(list)) {}

  // Returns the result of a call of `list` that began during this call, and that no other
  // request has abandoned.
  Task<ListingResult> ListDirectory(InodeId directory);

 private:
  struct Queue {
    explicit Queue(Runtime& runtime) : mutex(runtime, 1) {}

    Semaphore mutex;
    size_t request_count = 0;
    uint64_t started_count = 0;
    // `started_count` at the start of the listing that has produced `result`.
    uint64_t result_number = 0;
    ListingResult result;
  };

  Runtime& runtime_;
  ListFunction list_;
  absl::flat_hash_map<InodeId, std::shared_ptr<Queue>> queues_;
};

}  // namespace diskbound
