#include "frontend/fuse/workarounds/page_invalidator.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <asio/post.hpp>
#include <thread>

namespace diskbound {

Status PageInvalidator::Prepare() {
  if (!exit_guard_) {
    ASSIGN_OR_RETURN(exit_guard_, ExitGuard::Start(fuse_descriptor_));
  }
  return {};
}

Task<> PageInvalidator::Invalidate(uint64_t node_id) {
  CHECK(exit_guard_ != nullptr);
  // libfuse would send this through the session's own descriptor.
  const struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out all_pages;
  } notification = {{.len = sizeof(notification), .error = FUSE_NOTIFY_INVAL_INODE},
                    {.ino = node_id}};
  Event is_finished(loop_);
  const std::jthread waiter([&] {
    // An isolated thread cannot wake the event loop, so this one waits for it.
    std::jthread([&] {
      // Fails only if the kernel has dropped the inode or the mount, and with it the pages.
      std::ignore = write(exit_guard_->IsolateThread(), &notification, sizeof(notification));
    }).join();
    asio::post(loop_.GetContext(), [&is_finished] { is_finished.Set(); });
  });
  co_await is_finished.Wait();
}

}  // namespace diskbound
