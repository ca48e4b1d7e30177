#include "frontend/fuse/workarounds/watchdog.h"

#include <linux/fuse.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <future>
#include <map>

#include "base/process_status.h"
#include "device/block_device.h"

namespace diskbound {
namespace {

// By node id: a power of two, beyond which the inode has no page.
using PageLimits = std::map<uint64_t, uint64_t>;

bool IsRunning(const std::future<void>& call) {
  return call.valid() && call.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

// An invalidation blocks at the first page whose read or writeback the node has not answered. So
// each range that takes long is invalidated again in halves, which reaches the pages behind it.
void InvalidateAroundBlockedPages(const HelperMount& mount, const PageLimits& limits) {
  constexpr auto kSplitDelay = std::chrono::milliseconds(5);
  constexpr size_t kMaxBlockedCallCount = 1024;
  std::vector<HelperCall::Arguments> ranges;
  for (const auto& [node_id, limit] : limits) {
    ranges.push_back(
        {.type = HelperCall::Type::kInvalidatePages, .node_id = node_id, .size = limit});
  }
  // Their destructors wait for them.
  std::vector<std::future<void>> blocked_calls;
  while (!ranges.empty()) {
    std::vector<std::pair<HelperCall::Arguments, std::future<void>>> calls;
    for (const HelperCall::Arguments& range : std::exchange(ranges, {})) {
      // Fails only if the inode or the mount is gone.
      const auto invalidate = [&mount, range] { std::ignore = ExecuteHelperCall(mount, {range}); };
      calls.emplace_back(range, std::async(std::launch::async, invalidate));
    }
    const auto split_time = std::chrono::steady_clock::now() + kSplitDelay;
    for (auto& [range, call] : calls) {
      if (call.wait_until(split_time) == std::future_status::ready) {
        continue;
      }
      blocked_calls.push_back(std::move(call));
      if (std::cmp_greater(range.size, getpagesize()) &&
          blocked_calls.size() < kMaxBlockedCallCount) {
        range.size /= 2;
        ranges.push_back(range);
        range.offset += range.size;
        ranges.push_back(range);
      }
    }
  }
}

Instant ReadBootTime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

[[noreturn]] void RunWatchdog(const HelperMount& mount, pid_t helper_id, int socket_descriptor) {
  constexpr std::chrono::milliseconds kPollInterval(250);
  // Without "diskbound" in its name, it outlives a `pkill -9 diskbound`.
  prctl(PR_SET_NAME, "fuse-watchdog");
  // The node notices the helper's exit by the end of this socket.
  close(STDIN_FILENO);
  PageLimits limits;
  Instant expiry_time = Instant::max();
  const auto start_invalidation = [&] {
    return std::async(std::launch::async, InvalidateAroundBlockedPages, mount, limits);
  };
  std::future<void> invalidation;
  while (!HasKilledThreads(helper_id)) {
    auto timeout = std::chrono::ceil<std::chrono::milliseconds>(expiry_time - ReadBootTime());
    // Repeats, because the node can admit pages again before it has sent their expiry time.
    if (timeout.count() <= 0) {
      timeout = kPollInterval;
      if (!IsRunning(invalidation)) {
        invalidation = start_invalidation();
      }
    }
    pollfd event = {socket_descriptor, POLLIN};
    if (poll(&event, 1, static_cast<int>(std::min(timeout, kPollInterval).count())) <= 0) {
      continue;
    }
    HelperCall::Arguments arguments;
    if (recv(socket_descriptor, &arguments, sizeof(arguments), 0) <= 0) {
      break;
    }
    expiry_time = arguments.expiry_time;
    if (arguments.size > 0) {
      limits[arguments.node_id] = std::max(limits[arguments.node_id], arguments.size);
    }
  }
  const std::future<void> last_invalidation = start_invalidation();
  FailRequestsWhile(mount.fuse_descriptor, [&] {
    return IsRunning(invalidation) || IsRunning(last_invalidation) || HasKilledThreads(helper_id);
  });
  _exit(0);
}

}  // namespace

Result<Watchdog> Watchdog::Start(const HelperMount& mount) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()) != 0) {
    return MakeSystemError("create", "a socket pair");
  }
  const pid_t helper_id = getpid();
  const pid_t process_id = fork();
  if (process_id < 0) {
    return MakeSystemError("start", "the watchdog process");
  }
  if (process_id == 0) {
    close(ends[0]);
    RunWatchdog(mount, helper_id, ends[1]);
  }
  close(ends[1]);
  return Watchdog(process_id, ends[0]);
}

void Watchdog::ForwardCall(const HelperCall::Arguments& arguments) const {
  // Fails only if the watchdog has been killed.
  std::ignore = send(socket_descriptor_, &arguments, sizeof(arguments), MSG_NOSIGNAL);
}

// A call's thread may have its own copy of the descriptor, so close(2) would not end the stream.
void Watchdog::RequestExit() const { shutdown(socket_descriptor_, SHUT_WR); }

bool Watchdog::HasExited() const { return waitpid(process_id_, nullptr, WNOHANG) != 0; }

void FailRequestsWhile(int fuse_descriptor, absl::FunctionRef<bool()> condition) {
  // The kernel refuses a buffer that cannot hold the largest write and its headers.
  std::vector<char> buffer(2 * kMaxTransferSize);
  while (condition()) {
    if (read(fuse_descriptor, buffer.data(), buffer.size()) <= 0) {
      usleep(1000);
      continue;
    }
    fuse_in_header request{};
    std::memcpy(&request, buffer.data(), sizeof(request));
    const fuse_out_header reply = {sizeof(reply), -ENOTCONN, request.unique};
    std::ignore = write(fuse_descriptor, &reply, sizeof(reply));
  }
}

bool HasKilledThreads(pid_t process_id) {
  const auto status = ReadProcessStatus(fmt::format("/proc/{}", process_id));
  return status && status->state == 'Z' && status->thread_count > 1;
}

}  // namespace diskbound
