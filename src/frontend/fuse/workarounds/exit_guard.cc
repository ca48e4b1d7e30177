#include "frontend/fuse/workarounds/exit_guard.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <span>
#include <vector>

#include "device/block_device.h"

namespace diskbound {
namespace {

// `flags` are those of close_range. No descriptor of `kept` is 0.
template <size_t Count>
void CloseAllExcept(std::array<int, Count> kept, int flags) {
  std::ranges::sort(kept);
  unsigned first = 0;
  for (const int descriptor : kept) {
    close_range(first, descriptor - 1, flags);
    first = descriptor + 1;
  }
  close_range(first, ~0U, flags);
}

// Runs after a fork, so it makes only system calls.
[[noreturn]] void FailRequestsAfterClose(int pipe_descriptor, int clone_descriptor,
                                         int node_descriptor, std::span<char> buffer) {
  CloseAllExcept(std::array{pipe_descriptor, clone_descriptor, node_descriptor}, 0);
  std::ignore = TEMP_FAILURE_RETRY(read(pipe_descriptor, buffer.data(), 1));
  std::array<pollfd, 2> events = {{{clone_descriptor, POLLIN}, {node_descriptor, POLLIN}}};
  while (TEMP_FAILURE_RETRY(poll(events.data(), events.size(), -1)) > 0 &&
         events[0].revents == POLLIN && events[1].revents == 0) {
    if (read(clone_descriptor, buffer.data(), buffer.size()) > 0) {
      fuse_in_header request{};
      std::memcpy(&request, buffer.data(), sizeof(request));
      const fuse_out_header reply = {sizeof(reply), -ENOTCONN, request.unique};
      std::ignore = write(clone_descriptor, &reply, sizeof(reply));
    }
  }
  _exit(0);
}

}  // namespace

Result<std::unique_ptr<ExitGuard>> ExitGuard::Start(int fuse_descriptor) {
  std::unique_ptr<ExitGuard> guard(new ExitGuard());
  guard->clone_descriptor_ = open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  if (guard->clone_descriptor_ < 0 ||
      ioctl(guard->clone_descriptor_, FUSE_DEV_IOC_CLONE, &fuse_descriptor) != 0) {
    return MakeSystemError("clone", "/dev/fuse");
  }
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return MakeSystemError("create", "a pipe");
  }
  guard->pipe_descriptor_ = pipe_ends[1];
  const auto node_descriptor = static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0));
  const absl::Cleanup close_descriptors = [&] {
    close(pipe_ends[0]);
    close(node_descriptor);
  };
  // The kernel refuses a buffer that cannot hold the largest write and its headers.
  std::vector<char> buffer(2 * kMaxTransferSize);
  const pid_t process_id = node_descriptor < 0 ? -1 : fork();
  if (process_id < 0) {
    return MakeSystemError("start", "the exit guard's process");
  }
  if (process_id == 0) {
    FailRequestsAfterClose(pipe_ends[0], guard->clone_descriptor_, node_descriptor, buffer);
  }
  return guard;
}

ExitGuard::~ExitGuard() {
  close(clone_descriptor_);
  close(pipe_descriptor_);
}

int ExitGuard::IsolateThread() const {
  CloseAllExcept(std::array{clone_descriptor_}, CLOSE_RANGE_UNSHARE);
  return clone_descriptor_;
}

}  // namespace diskbound
