#include "frontend/fuse/workarounds/kernel_notifier.h"

#include <linux/fuse.h>

#include <array>
#include <asio/post.hpp>
#include <thread>

namespace diskbound {

Status KernelNotifier::Prepare() {
  if (!exit_guard_) {
    ASSIGN_OR_RETURN(exit_guard_, ExitGuard::Start(fuse_descriptor_));
  }
  return {};
}

Task<> KernelNotifier::Stop() {
  std::array<Semaphore::Permit, kMaxNotificationCount> permits;
  for (Semaphore::Permit& permit : permits) {
    permit = co_await permits_.Acquire();
  }
  is_stopped_ = true;
}

Task<Status> KernelNotifier::InvalidatePages(uint64_t node_id) {
  const Semaphore::Permit permit = co_await permits_.Acquire();
  fuse_notify_inval_inode_out all_pages{.ino = node_id};
  fuse_out_header header{.len = sizeof(header) + sizeof(all_pages),
                         .error = FUSE_NOTIFY_INVAL_INODE};
  const std::array<iovec, 2> parts = {{{&header, sizeof(header)}, {&all_pages, sizeof(all_pages)}}};
  co_return co_await SendNotification(parts);
}

// Stores the last byte from an unreadable address. fuse_notify_store() raises the size and then
// fails with EFAULT, so it changes no page. A real byte could overwrite a later store to a mapping.
Task<Status> KernelNotifier::RaiseSize(uint64_t node_id, const uint64_t& size) {
  const Semaphore::Permit permit = co_await permits_.Acquire();
  if (size == 0) {
    co_return Status();
  }
  fuse_notify_store_out last_byte{.nodeid = node_id, .offset = size - 1, .size = 1};
  fuse_out_header header{.len = sizeof(header) + sizeof(last_byte) + 1, .error = FUSE_NOTIFY_STORE};
  const std::array<iovec, 3> parts = {
      {{&header, sizeof(header)}, {&last_byte, sizeof(last_byte)}, {nullptr, 1}}};
  co_return co_await SendNotification(parts);
}

// libfuse would send the message through the session's own descriptor.
Task<Status> KernelNotifier::SendNotification(std::span<const iovec> parts) {
  if (is_stopped_) {
    co_return MakeError(ENOTCONN);
  }
  CO_RETURN_IF_ERROR(Prepare());
  Event is_finished(loop_);
  const std::jthread waiter([&] {
    // An isolated thread cannot wake the event loop, so this one waits for it.
    std::jthread([&] {
      // Has no effect only if the kernel has dropped the inode or the mount.
      std::ignore =
          writev(exit_guard_->IsolateThread(), parts.data(), static_cast<int>(parts.size()));
    }).join();
    asio::post(loop_.GetContext(), [&is_finished] { is_finished.Set(); });
  });
  co_await is_finished.Wait();
  co_return Status();
}

}  // namespace diskbound
