#include "frontend/fuse/workarounds/watchdog.h"

#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <future>

#include "base/process_status.h"
#include "device/block_device.h"

namespace diskbound {
namespace {

bool IsRunning(const std::future<void>& call) {
  return call.valid() && call.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

// An invalidation blocks at the first page whose read or writeback the node has not answered. So
// each range that takes long is invalidated again in halves, which reaches the pages behind it.
void InvalidateAroundBlockedPages(const HelperMount& mount, const RegisteredPages& pages) {
  constexpr auto kSplitDelay = std::chrono::milliseconds(5);
  constexpr size_t kMaxBlockedCallCount = 1024;
  std::vector<HelperCall::Arguments> ranges;
  ranges.reserve(pages.limits.size());
  for (const auto& [node_id, limit] : pages.limits) {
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

std::future<void> StartInvalidation(const HelperMount& mount, const RegisteredPages& pages) {
  return std::async(std::launch::async, InvalidateAroundBlockedPages, mount, pages);
}

Instant ReadBootTime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

[[noreturn]] void RunWatchdog(const HelperMount& mount, pid_t helper_id, int socket_descriptor,
                              RegisteredPages pages) {
  constexpr std::chrono::milliseconds kPollInterval(250);
  // Without "diskbound" in its name, it outlives a `pkill -9 diskbound`.
  prctl(PR_SET_NAME, "fuse-watchdog");
  setsid();
  // The node notices the helper's exit by the end of this socket.
  close(STDIN_FILENO);
  std::future<void> invalidation;
  while (!HasKilledThreads(helper_id)) {
    auto timeout = std::chrono::ceil<std::chrono::milliseconds>(pages.expiry_time - ReadBootTime());
    // Repeats, because the node can admit pages again before it has sent their expiry time.
    if (timeout.count() <= 0) {
      timeout = kPollInterval;
      if (!IsRunning(invalidation)) {
        invalidation = StartInvalidation(mount, pages);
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
    pages.ApplyCall(arguments);
  }
  InvalidatePagesAndFailRequests(
      mount, pages, [&] { return IsRunning(invalidation) || HasKilledThreads(helper_id); });
  _exit(0);
}

}  // namespace

void RegisteredPages::ApplyCall(const HelperCall::Arguments& arguments) {
  expiry_time = arguments.expiry_time;
  if (arguments.size > 0) {
    limits[arguments.node_id] = std::max(limits[arguments.node_id], arguments.size);
  }
}

Result<Watchdog> Watchdog::Start(const HelperMount& mount) {
  Watchdog watchdog(mount);
  RETURN_IF_ERROR(watchdog.ForkProcess());
  return watchdog;
}

Status Watchdog::ForkProcess() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()) != 0) {
    return MakeSystemError("create", "a socket pair");
  }
  absl::Cleanup close_helper_end = [&] { close(ends[0]); };
  const absl::Cleanup close_watchdog_end = [&] { close(ends[1]); };
  const pid_t helper_id = getpid();
  const pid_t process_id = fork();
  if (process_id < 0) {
    return MakeSystemError("start", "the watchdog process");
  }
  if (process_id == 0) {
    close(ends[0]);
    RunWatchdog(mount_, helper_id, ends[1], pages_);
  }
  std::move(close_helper_end).Cancel();
  process_id_ = process_id;
  socket_descriptor_ = ends[0];
  return {};
}

// Calls may be running. The watchdog shares only glibc's locks with them, which fork(2) resets.
void Watchdog::ReplaceProcess() {
  close(socket_descriptor_);
  do {
    usleep(1000);
  } while (!ForkProcess());
}

bool Watchdog::WaitForInput(int descriptor) {
  std::array<pollfd, 2> events = {{{descriptor, POLLIN}, {socket_descriptor_, POLLIN}}};
  while (poll(events.data(), events.size(), -1) <= 0) {
  }
  if (events[1].revents == 0) {
    return true;
  }
  TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, 0));
  ReplaceProcess();
  return false;
}

void Watchdog::ForwardCall(const HelperCall::Arguments& arguments) {
  pages_.ApplyCall(arguments);
  // Fails only if the watchdog has been killed.
  std::ignore = send(socket_descriptor_, &arguments, sizeof(arguments), MSG_NOSIGNAL);
}

// A call's thread may have its own copy of the descriptor, so close(2) would not end the stream.
void Watchdog::RequestExit() const { shutdown(socket_descriptor_, SHUT_WR); }

bool Watchdog::PollExit() {
  int status = 0;
  const pid_t result = waitpid(process_id_, &status, WNOHANG);
  if (result > 0 && WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) {
    ReplaceProcess();
    RequestExit();
    return false;
  }
  return result != 0;
}

void InvalidatePagesAndFailRequests(const HelperMount& mount, const RegisteredPages& pages,
                                    absl::FunctionRef<bool()> condition) {
  const std::future<void> invalidation = StartInvalidation(mount, pages);
  FailRequestsWhile(mount.fuse_descriptor, [&] { return IsRunning(invalidation) || condition(); });
}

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
