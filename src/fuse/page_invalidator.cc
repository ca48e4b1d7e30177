#include "fuse/page_invalidator.h"

#include <asio/post.hpp>
#include <thread>

namespace diskbound {

Task<> PageInvalidator::Invalidate(fuse_ino_t node_id) {
  Event is_finished(loop_);
  const std::jthread thread([&] {
    // Fails only if the kernel has dropped the inode or the mount, and with it the pages.
    fuse_lowlevel_notify_inval_inode(session_, node_id, 0, 0);
    asio::post(loop_.GetContext(), [&is_finished] { is_finished.Set(); });
  });
  co_await is_finished.Wait();
}

}  // namespace diskbound
