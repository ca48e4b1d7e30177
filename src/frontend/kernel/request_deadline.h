// The limit of a request's waits outside the calls of Filesystem.
#pragma once

#include "base/peer_wait.h"
#include "frontend/kernel/cached_file.h"
#include "node/api/filesystem.h"

namespace diskbound {

inline constexpr Duration kAbandonPollInterval = std::chrono::milliseconds(100);

inline bool IsAbandoned(const CallContext& context) {
  return context.waiter != nullptr && context.waiter->is_abandoned &&
         context.waiter->is_abandoned();
}

class RequestDeadline {
 public:
  explicit RequestDeadline(const Filesystem& filesystem)
      : has_timed_out_(filesystem.StartCallTimer()) {}

  // Waits for `file.changed`, but may return earlier. Fails with kUnavailable at the deadline,
  // or if the request has been abandoned.
  Task<Status> WaitForChange(CachedFile& file) const {
    if (has_timed_out_() || IsAbandoned(co_await GetCallContext())) {
      co_return MakeError(ErrorKind::kUnavailable);
    }
    co_await file.changed.WaitFor(kAbandonPollInterval);
    co_return Status();
  }

  Task<Status> WaitForCall(CachedFile& file, const KernelCall& call) const {
    while (!call.has_ended) {
      CO_RETURN_IF_ERROR(co_await WaitForChange(file));
    }
    co_return Status();
  }

 private:
  std::function<bool()> has_timed_out_;
};

}  // namespace diskbound
