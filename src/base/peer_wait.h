// How a call waits for a peer, and how its caller stops waiting for the call.
#pragma once

#include <algorithm>
#include <functional>
#include <list>

#include "base/task.h"

namespace diskbound {

// Awaits the end of the wait at which a call was deferred, and returns that wait's result.
// Destroying the last copy cancels the wait.
using DeferredWait = std::function<Task<Status>()>;

// The front end's control over the Filesystem calls that it awaits under one CallContext.
struct CallWaiter {
  // Polled while a call runs. If it returns true, the call ends as at a timeout. May be null.
  std::function<bool()> is_abandoned;
  // Likewise, but ignored once the call may have an effect.
  std::function<bool()> is_interrupted;
  // Whether a call that is blocked in WaitForPeer fails with kDeferred and sets `deferred_wait`.
  bool may_defer = false;
  DeferredWait deferred_wait;
  // Set with `deferred_wait`. The repetition of the call uses it as CallContext::request_timer.
  std::shared_ptr<const WaitTimer> deferred_timer;
};

// The WaitForPeer calls of one call that may be deferred.
struct PeerWaits {
  [[nodiscard]] bool IsBlocked() const {
    return std::ranges::any_of(predicates,
                               [](const auto& is_blocked) { return !is_blocked || is_blocked(); });
  }

  // A deferral cancels the call's context, but not this one.
  CallContext context;
  // The `is_blocked` argument of each running wait.
  std::list<std::function<bool()>> predicates;
  // The error of the last wait that has failed since the deferral.
  Status status;
};

// Returns the result of `wait`, which waits for peers, bounds itself as Backoff does, and changes
// nothing that users see. `is_blocked` says whether it currently depends on a peer; null means
// always. If the call is deferred, `wait` continues, and then this function fails as cancelled.
template <typename Value>
Task<Result<Value>> WaitForPeer(Task<Result<Value>> wait,
                                std::function<bool()> is_blocked = nullptr) {
  const CallContext& call = co_await GetCallContext();
  if (call.peer_waits == nullptr || call.IsCancelled()) {
    co_return co_await std::move(wait);
  }
  PeerWaits& waits = *call.peer_waits;
  const auto entry = waits.predicates.insert(waits.predicates.end(), std::move(is_blocked));
  Result<Value> result = co_await std::move(wait).WithContext(waits.context);
  waits.predicates.erase(entry);
  CHECK(!waits.context.MayHaveEffect());
  if (!result && call.IsCancelled()) {
    waits.status = tl::unexpected(result.error());
  }
  CO_RETURN_IF_ERROR(call.CheckNotCancelled());
  co_return result;
}

}  // namespace diskbound
