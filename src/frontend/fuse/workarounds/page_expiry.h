// Tells the Watchdog which pages the kernel may cache, and until when their keys are valid.
#pragma once

#include "frontend/fuse/workarounds/helper_process.h"
#include "node/api/filesystem.h"

namespace diskbound {

class PageExpiry {
 public:
  PageExpiry(Runtime& runtime, Filesystem& filesystem, HelperProcess& helper)
      : runtime_(runtime), filesystem_(filesystem), helper_(helper) {}

  // Must precede each page read of `node_id` that ends at `end_offset`.
  Task<> RegisterPages(uint64_t node_id, uint64_t end_offset);

 private:
  // With a `limit` of 0, it registers no page.
  Task<> SendExpiryTime(uint64_t node_id, uint64_t limit);
  Task<> RunRenewals();

  Runtime& runtime_;
  Filesystem& filesystem_;
  HelperProcess& helper_;
  // The registered end offsets. Node ids are reused, which bounds the number of entries.
  absl::flat_hash_map<uint64_t, uint64_t> limits_;
  Instant expiry_time_{};
};

}  // namespace diskbound
