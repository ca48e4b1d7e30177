#include "frontend/linux/reply_threads.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <asio/packaged_task.hpp>
#include <asio/post.hpp>

#include "frontend/callers/system_call.h"
#include "frontend/transfers/mapped_buffer.h"

namespace diskbound {

ssize_t ReplyThreads::SendReply(int fuse_descriptor, std::span<const iovec> parts) {
  std::string reply = ConcatenateParts(parts);
  const auto size = static_cast<ssize_t>(reply.size());
  Sender& sender = GetIdleSender();
  sender.error_code = asio::post(
      sender.thread, std::packaged_task<int()>([fuse_descriptor, data = std::move(reply)] {
        return write(fuse_descriptor, data.data(), data.size()) < 0 ? errno : 0;
      }));
  // The migration of a page can put the thread to sleep briefly, before it has copied the data.
  constexpr int kMinBlockedPollCount = 3;
  for (int blocked_count = 0; blocked_count < kMinBlockedPollCount;) {
    if (sender.error_code.wait_for(std::chrono::microseconds(100)) == std::future_status::ready) {
      const int error_code = sender.error_code.get();
      errno = error_code;
      return error_code == 0 ? size : -1;
    }
    blocked_count = IsBlockedInReply(sender.thread_id) ? blocked_count + 1 : 0;
  }
  return size;
}

ReplyThreads::Sender& ReplyThreads::GetIdleSender() {
  for (Sender& sender : senders_) {
    if (!sender.error_code.valid() ||
        sender.error_code.wait_for(Duration()) == std::future_status::ready) {
      return sender;
    }
  }
  Sender& sender = senders_.emplace_back();
  sender.thread_id = asio::post(sender.thread, std::packaged_task<pid_t()>(gettid)).get();
  return sender;
}

bool ReplyThreads::IsBlockedInReply(pid_t thread_id) {
  if (kernel_.GetThreadState(thread_id) == ThreadState::kRunnable) {
    return false;
  }
  const SystemCall call = InspectThread(thread_id);
  return call.number == SYS_write || call.state == SystemCall::State::kUnreadable;
}

}  // namespace diskbound
