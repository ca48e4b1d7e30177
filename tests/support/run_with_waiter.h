// Runs a call of Filesystem as a front end does.
#pragma once

#include "base/peer_wait.h"

namespace diskbound {

template <typename T>
Task<T> RunWithWaiter(CallWaiter& waiter, Task<T> call) {
  CallContext context;
  context.waiter = &waiter;
  co_return co_await std::move(call).WithContext(context);
}

}  // namespace diskbound
