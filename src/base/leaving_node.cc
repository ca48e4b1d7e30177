#include "base/leaving_node.h"

namespace diskbound {

Task<Status> RetryWhileNodeLeaves(Runtime& runtime, std::function<Task<Status>()> attempt) {
  Status status = co_await attempt();
  const Instant deadline = runtime.Now() + std::chrono::seconds(5);
  while (HasErrorCode(status, EBUSY) && runtime.Now() < deadline) {
    co_await runtime.Sleep(std::chrono::milliseconds(50));
    status = co_await attempt();
  }
  co_return status;
}

}  // namespace diskbound
