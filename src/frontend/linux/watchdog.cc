#include "frontend/linux/watchdog.h"

#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>
#include <poll.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <functional>
#include <memory>

#include "base/process_status.h"
#include "device/block_device.h"
#include "frontend/linux/cache_expiration.h"
#include "frontend/linux/orphaned_pages.h"
#include "frontend/locks/lock_registry.h"

namespace diskbound {
namespace {

Instant ReadBootTime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::string FormatMountDevice(const HelperMount& mount) {
  return fmt::format("{}:{}", major(mount.device), minor(mount.device));
}

void InvalidatePagesIfAborted(const HelperMount& mount, CacheRegistry& registry) {
  if (registry.HasOrphanedPages(mount.fuse_descriptor)) {
    InvalidateOrphanedPages({FormatMountDevice(mount)},
                            std::bind_front(&CacheRegistry::RecordTerminatedMapper, &registry));
    registry.has_invalidated_orphaned_pages = true;
  }
}

// Returns a timer that sends SIGCONT, which the kernel also does if this process is stopped.
timer_t CreateContinuationTimer() {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGCONT;
  // The kernel does not rearm a timer whose signal is ignored.
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) {};
  action.sa_flags = SA_RESTART;
  sigaction(SIGCONT, &action, nullptr);
  timer_t timer{};
  CHECK(timer_create(CLOCK_BOOTTIME, &event, &timer) == 0);
  return timer;
}

[[noreturn]] void RunWatchdog(const HelperMount& mount, pid_t helper_id, int socket_descriptor,
                              CacheRegistry& registry) {
  constexpr std::chrono::milliseconds kPollInterval(250);
  // Without "diskbound" in its name, it outlives a `pkill -9 diskbound`.
  prctl(PR_SET_NAME, "fuse-watchdog");
  setsid();
  // The node notices the helper's exit by the end of this socket.
  close(STDIN_FILENO);
  std::optional<CacheExpiration> expiration;
  Instant repetition_time{};
  constexpr timespec kMaxStopTime = {0, std::chrono::nanoseconds(2 * kPollInterval).count()};
  constexpr itimerspec kContinuationTimes = {kMaxStopTime, kMaxStopTime};
  timer_t continuation_timer = CreateContinuationTimer();
  while (!HasKilledThreads(helper_id)) {
    // A SIGSTOP discards a pending SIGCONT, so the timer must not expire while this loop runs.
    timer_settime(continuation_timer, 0, &kContinuationTimes, nullptr);
    InvalidatePagesIfAborted(mount, registry);
    const Instant now = ReadBootTime();
    const Instant expiry_time = registry.expiry_time;
    const Duration delay = std::max(expiry_time, repetition_time) - now;
    if (!expiration && delay.count() <= 0) {
      expiration.emplace(mount, registry, expiry_time);
    }
    // Repeats, because the node can answer a page read that it had admitted earlier.
    if (expiration && !expiration->Poll()) {
      expiration.reset();
      repetition_time = now + kPollInterval;
    }
    const auto timeout = std::clamp(std::chrono::ceil<std::chrono::milliseconds>(delay),
                                    std::chrono::milliseconds(1), kPollInterval);
    pollfd event = {socket_descriptor, POLLIN};
    if (poll(&event, 1, expiration ? 1 : static_cast<int>(timeout.count())) > 0) {
      break;
    }
  }
  InvalidatePagesAndFailRequests(mount, registry, [&] {
    return (expiration && expiration->Poll()) || HasKilledThreads(helper_id);
  });
  // POLLERR needs no bit in `events`. Without it, the kernel has accepted the invalidations.
  if (pollfd connection = {.fd = mount.fuse_descriptor}; poll(&connection, 1, 0) == 0) {
    LockRegistry::RecordInvalidatedPages(FormatMountDevice(mount));
  } else {
    InvalidatePagesIfAborted(mount, registry);
  }
  _exit(0);
}

void FailRequest(int fuse_descriptor, uint64_t request_id) {
  const fuse_out_header reply = {sizeof(reply), -ENOTCONN, request_id};
  std::ignore = write(fuse_descriptor, &reply, sizeof(reply));
}

// The reply to an asynchronous read can wait for a later WRITE, as ReplyThreads explains.
void FailReadInThread(int fuse_descriptor, uint64_t request_id,
                      std::atomic<size_t>& running_count) {
  using Job = std::function<void()>;
  const auto run = [](void* job) -> void* {
    (*std::unique_ptr<Job>(static_cast<Job*>(job)))();
    return nullptr;
  };
  ++running_count;
  Job* const job = new Job([fuse_descriptor, request_id, &running_count] {
    FailRequest(fuse_descriptor, request_id);
    --running_count;
  });
  if (pthread_t thread{}; pthread_create(&thread, nullptr, run, job) == 0) {
    pthread_detach(thread);
  } else {
    run(job);
  }
}

}  // namespace

Result<Watchdog> Watchdog::Start(const HelperMount& mount, CacheRegistry& registry) {
  Watchdog watchdog(mount, registry);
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
    RunWatchdog(mount_, helper_id, ends[1], *registry_);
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

bool Watchdog::WaitForInput(int descriptor, pid_t peer_id) {
  constexpr int kPollIntervalMilliseconds = 250;
  std::array<pollfd, 2> events = {{{descriptor, POLLIN}, {socket_descriptor_, POLLIN}}};
  while (poll(events.data(), events.size(), kPollIntervalMilliseconds) <= 0) {
    // A killed process can block before it has closed its descriptors.
    if (IsExiting(peer_id)) {
      shutdown(descriptor, SHUT_RD);
    }
  }
  if (events[1].revents == 0) {
    return true;
  }
  TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, 0));
  ReplaceProcess();
  return false;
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

void InvalidatePagesAndFailRequests(const HelperMount& mount, CacheRegistry& registry,
                                    absl::FunctionRef<bool()> condition) {
  registry.may_have_failed_writebacks = true;
  CacheExpiration expiration(mount, registry, registry.expiry_time);
  FailRequestsWhile(mount.fuse_descriptor, [&] { return expiration.Poll() || condition(); });
}

void FailRequestsWhile(int fuse_descriptor, absl::FunctionRef<bool()> condition) {
  // The kernel refuses a buffer that cannot hold the largest write and its headers.
  std::vector<char> buffer(2 * kMaxTransferSize);
  std::atomic<size_t> running_reply_count = 0;
  while (condition() || running_reply_count > 0) {
    if (read(fuse_descriptor, buffer.data(), buffer.size()) <= 0) {
      usleep(1000);
      continue;
    }
    fuse_in_header request{};
    std::memcpy(&request, buffer.data(), sizeof(request));
    fuse_read_in arguments{};
    std::memcpy(&arguments, &buffer[sizeof(request)], sizeof(arguments));
    if (request.opcode == FUSE_READ && (arguments.read_flags & FUSE_READ_LOCKOWNER) != 0) {
      FailReadInThread(fuse_descriptor, request.unique, running_reply_count);
    } else {
      FailRequest(fuse_descriptor, request.unique);
    }
  }
}

void RequeueRequests(int fuse_descriptor) {
  // FUSE_NOTIFY_RESEND, which the headers before Linux 6.9 lack.
  constexpr int kNotifyResend = 7;
  const fuse_out_header notification = {.len = sizeof(notification), .error = kNotifyResend};
  std::ignore = write(fuse_descriptor, &notification, sizeof(notification));
}

bool IsExiting(pid_t process_id) {
  const auto status = ReadProcessStatus(fmt::format("/proc/{}", process_id));
  return status && status->has_started_exit && (status->state != 'Z' || status->thread_count > 1);
}

bool HasKilledThreads(pid_t process_id) {
  const auto status = ReadProcessStatus(fmt::format("/proc/{}", process_id));
  return status && status->state == 'Z' && status->thread_count > 1;
}

}  // namespace diskbound
