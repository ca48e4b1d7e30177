// Drops a file's pages from the kernel's cache, so that its mappings see other nodes' writes.
#pragma once

#include "base/event_loop.h"
#include "base/synchronization.h"
#include "frontend/fuse/workarounds/exit_guard.h"

namespace diskbound {

// The kernel writes dirty pages back first and waits for pages that are being read, and both take
// requests that the event loop must answer. So another thread sends the notification, and the
// session must keep serving until that has returned.
class PageInvalidator {
 public:
  explicit PageInvalidator(EventLoop& loop) : loop_(loop), mutex_(loop, 1) {}

  void Attach(int fuse_descriptor) { fuse_descriptor_ = fuse_descriptor; }
  // No invalidation may be running or follow.
  void Detach() { exit_guard_.reset(); }

  // Returns when no invalidation is running, and keeps others from starting.
  Task<Semaphore::Permit> Lock() { return mutex_.Acquire(); }
  // Starts the exit guard, unless it is running. Most nodes never need one.
  Status Prepare();
  // Requires a successful Prepare(), the permit of Lock(), and a session that has not stopped.
  Task<> Invalidate(uint64_t node_id);

 private:
  EventLoop& loop_;
  Semaphore mutex_;
  int fuse_descriptor_ = -1;
  std::unique_ptr<ExitGuard> exit_guard_;
};

}  // namespace diskbound
