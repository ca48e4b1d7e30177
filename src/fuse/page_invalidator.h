// Drops a file's pages from the kernel's cache, so that its mappings see other nodes' writes.
#pragma once

#include "fuse/libfuse.h"
#include "runtime/event_loop.h"
#include "runtime/synchronization.h"

namespace diskbound {

// The kernel writes dirty pages back first and waits for pages that are being read, and both take
// requests that the event loop must answer. So another thread sends the notification, and the
// session must keep serving until that has returned.
class PageInvalidator {
 public:
  explicit PageInvalidator(EventLoop& loop) : loop_(loop), mutex_(loop, 1) {}

  void SetSession(fuse_session* session) { session_ = session; }

  // Returns when no invalidation is running, and keeps others from starting.
  Task<Semaphore::Permit> Lock() { return mutex_.Acquire(); }
  // The caller holds the permit of Lock(), and the session has not stopped.
  Task<> Invalidate(fuse_ino_t node_id);

 private:
  EventLoop& loop_;
  Semaphore mutex_;
  fuse_session* session_ = nullptr;
};

}  // namespace diskbound
