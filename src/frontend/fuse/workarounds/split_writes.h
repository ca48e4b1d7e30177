// Recognizes WRITE requests that may be parts of one asynchronous write.
#pragma once

#include <sys/types.h>

#include <memory>

#include "base/bounded_cache.h"
#include "base/limits.h"
#include "node/api/types.h"

namespace diskbound {

// If one part of an asynchronous write fails, the kernel reports that error for the whole write,
// whatever the other parts did. So a part must not fail with EAGAIN, which promises no effect. No
// request says that it is a part, but the parts come from one thread and are contiguous.
class SplitWrites {
 public:
  // The number of requests that may belong to the same write. A running request holds it.
  using PartCount = std::shared_ptr<size_t>;

  // With `may_continue`, the next part may arrive after this request has ended.
  PartCount AddRequest(pid_t thread_id, FileHandle handle, uint64_t offset, size_t size,
                       bool may_continue) {
    const LastRequest* const last = last_requests_.Find(thread_id);
    const bool is_part = last != nullptr && last->handle == handle && last->end_offset == offset &&
                         (last->may_continue || last->part_count.use_count() > 1);
    PartCount part_count = is_part ? last->part_count : std::make_shared<size_t>(0);
    ++*part_count;
    last_requests_.Insert(thread_id, {handle, offset + size, may_continue, part_count});
    return part_count;
  }

 private:
  struct LastRequest {
    FileHandle handle = 0;
    uint64_t end_offset = 0;
    bool may_continue = false;
    PartCount part_count;
  };

  BoundedCache<pid_t, LastRequest> last_requests_{kThreadHistorySize};
};

}  // namespace diskbound
