// Sends the replies in which the kernel can wait for another request.
#pragma once

#include <sys/uio.h>

#include <asio/thread_pool.hpp>
#include <future>
#include <list>
#include <span>

#include "frontend/kernel/kernel.h"

namespace diskbound {

// The kernel completes an asynchronous transfer in the thread that writes its reply. That thread
// locks each page of a read's buffer, and releases the file if its descriptors have been closed.
class ReplyThreads {
 public:
  // The destructor joins the threads, so the mount must have ended by then.
  explicit ReplyThreads(Kernel& kernel) : kernel_(kernel) {}

  // Writes a copy of `parts` to `fuse_descriptor` on another thread, and returns like writev(2).
  // Blocks until that call has ended or sleeps, so a later WRITE of the buffer's pages has the
  // data.
  ssize_t SendReply(int fuse_descriptor, std::span<const iovec> parts);

 private:
  struct Sender {
    asio::thread_pool thread{1};
    pid_t thread_id = 0;
    // The errno value or 0 of the last reply. Invalid if that reply did not block.
    std::future<int> error_code;
  };

  Sender& GetIdleSender();
  bool IsBlockedInReply(pid_t thread_id);

  Kernel& kernel_;
  std::list<Sender> senders_;
};

}  // namespace diskbound
