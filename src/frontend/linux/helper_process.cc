#include "frontend/linux/helper_process.h"

#include <absl/base/dynamic_annotations.h>
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <csignal>
#include <cstring>

#include "base/process_status.h"
#include "frontend/kernel/request_deadline.h"
#include "frontend/linux/cache_expiration.h"
#include "frontend/linux/mount_namespace.h"
#include "frontend/linux/orphaned_pages.h"

namespace diskbound {
namespace {

// The number of the message that StartSession sends in place of a call.
constexpr uint64_t kStartSessionNumber = UINT64_MAX;

// A message to the helper is this header and a path. The first has the mount point as its path, and
// carries a descriptor of /dev/fuse.
struct HelperRequestHeader {
  uint64_t call_number = 0;
  HelperCall::Arguments arguments;
  // Only in the first message.
  dev_t mount_device = 0;
};

// A call's thread sends one when it starts, and one with a `thread_id` of 0 when it has ended.
// The helper's main thread sends those with call number 0, whose `value` is the watchdog's id.
struct HelperReply {
  uint64_t call_number = 0;
  uint64_t value = 0;
  pid_t thread_id = 0;
  int error_code = 0;
};

// The arguments of sendmsg and recvmsg for a message to the helper.
struct HelperMessage {
  HelperMessage(HelperRequestHeader& header, std::string& path)
      : parts{{{&header, sizeof(header)}, {path.data(), path.size()}}} {}
  HelperMessage(const HelperMessage&) = delete;
  HelperMessage& operator=(const HelperMessage&) = delete;

  void SetDescriptor(int descriptor) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    const cmsghdr header = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(control.data(), &header, sizeof(header));
    std::memcpy(&control[CMSG_LEN(0)], &descriptor, sizeof(descriptor));
  }
  [[nodiscard]] int GetDescriptor() const {
    int descriptor = -1;
    std::memcpy(&descriptor, &control[CMSG_LEN(0)], sizeof(descriptor));
    return descriptor;
  }

  std::array<iovec, 2> parts;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
};

// The helper's side of the socket.
class HelperServer {
 public:
  explicit HelperServer(int socket_descriptor) : socket_descriptor_(socket_descriptor) {}

  // Returns after the node has closed its end of the socket, once no call is running.
  void Serve(CacheRegistry& registry) {
    SendReply({.thread_id = getpid()});
    if (const std::unique_ptr<Job> first = ReceiveJob()) {
      mount_ = {first->descriptor, first->call.path, first->mount_device};
      Result<Watchdog> watchdog = Watchdog::Start(mount_, registry);
      if (!watchdog) {
        return;
      }
      SendProcessIds(*watchdog);
      while (std::unique_ptr<Job> job = ReceiveJobAndSupervise(*watchdog)) {
        if (job->call_number == kStartSessionNumber) {
          setsid();
        } else {
          StartThread(job.release());
        }
      }
      watchdog->RequestExit();
      // The kernel itself fails the requests that the node had read when its descriptor is closed.
      // A reply that waits for one of them keeps it open.
      if (IsExiting(node_process_id_)) {
        RequeueRequests(mount_.fuse_descriptor);
      }
      FailRequestsWhile(mount_.fuse_descriptor, [&] {
        return !watchdog->PollExit() || running_call_count_ > 0 || IsExiting(node_process_id_);
      });
    }
  }

 private:
  struct Job {
    HelperServer& server;
    uint64_t call_number = 0;
    HelperCall call;
    int descriptor = -1;
    dev_t mount_device = 0;
  };

  // Returns null at the end of the stream.
  std::unique_ptr<Job> ReceiveJob() {
    HelperRequestHeader header;
    std::string path(PATH_MAX, '\0');
    HelperMessage message(header, path);
    message.SetDescriptor(-1);
    const ssize_t size = TEMP_FAILURE_RETRY(recvmsg(socket_descriptor_, &message.message, 0));
    if (std::cmp_less(size, sizeof(header))) {
      return nullptr;
    }
    path.resize(size - sizeof(header));
    return std::make_unique<Job>(Job{*this,
                                     header.call_number,
                                     {header.arguments, std::move(path)},
                                     message.GetDescriptor(),
                                     header.mount_device});
  }

  std::unique_ptr<Job> ReceiveJobAndSupervise(Watchdog& watchdog) {
    while (!watchdog.WaitForInput(socket_descriptor_, node_process_id_)) {
      SendProcessIds(watchdog);
    }
    return ReceiveJob();
  }

  void SendProcessIds(const Watchdog& watchdog) const {
    SendReply({.value = static_cast<uint64_t>(watchdog.GetProcessId()), .thread_id = getpid()});
  }

  // The thread takes ownership of `job`.
  void StartThread(Job* job) {
    const auto run = [](void* argument) -> void* {
      const std::unique_ptr<Job> own_job(static_cast<Job*>(argument));
      own_job->server.RunJob(*own_job);
      return nullptr;
    };
    ++running_call_count_;
    pthread_t thread{};
    // Skipping a call would leave stale pages, so a shortage of threads only delays it.
    while (pthread_create(&thread, nullptr, run, job) != 0) {
      usleep(1000);
    }
    pthread_detach(thread);
  }

  void RunJob(const Job& job) {
    prctl(PR_SET_NAME, "diskbound-call");
    SendReply({.call_number = job.call_number, .thread_id = gettid()});
    // See tests/tsan.supp. Each match of that file needs the symbolizer, whose pipes another
    // descriptor table lacks, and ThreadSanitizer restarts it only a few times.
    ABSL_ANNOTATE_IGNORE_READS_AND_WRITES_BEGIN();
    const Result<uint64_t> result = ExecuteHelperCall(mount_, job.call);
    ABSL_ANNOTATE_IGNORE_READS_AND_WRITES_END();
    SendReply({.call_number = job.call_number,
               .value = result.value_or(0),
               .error_code = result ? 0 : result.error().code});
    --running_call_count_;
  }

  void SendReply(const HelperReply& reply) const {
    // Fails only if the node has ended.
    std::ignore = TEMP_FAILURE_RETRY(send(socket_descriptor_, &reply, sizeof(reply), MSG_NOSIGNAL));
  }

  const int socket_descriptor_;
  const pid_t node_process_id_ = getppid();
  HelperMount mount_;
  std::atomic<size_t> running_call_count_ = 0;
};

[[noreturn]] void RunHelper(int socket_descriptor, CacheRegistry& registry) {
  // The helper must outlive the node, also if a terminal or a service manager signals both.
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) {
    std::signal(signal_number, SIG_IGN);
  }
  prctl(PR_SET_NAME, "diskbound-help");
  std::ignore = chdir("/");
  dup2(socket_descriptor, STDIN_FILENO);
  close_range(STDIN_FILENO + 1, ~0U, 0);
  RetainMountNamespace();
  HelperServer server(STDIN_FILENO);
  server.Serve(registry);
  _exit(0);
}

}  // namespace

Result<HelperConnection> HelperProcess::Start() {
  ASSIGN_OR_RETURN(CacheRegistry* const registry, CacheRegistry::Create());
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return MakeSystemError("create", "a socket pair");
  }
  absl::Cleanup close_node_end = [&] { close(ends[0]); };
  const absl::Cleanup close_helper_end = [&] { close(ends[1]); };
  const pid_t process_id = fork();
  if (process_id < 0) {
    return MakeSystemError("start", "the helper process");
  }
  if (process_id == 0) {
    RunHelper(ends[1], *registry);
  }
  std::move(close_node_end).Cancel();
  return HelperConnection{ends[0], registry};
}

Status HelperProcess::Attach(int fuse_descriptor, const std::string& mount_point,
                             std::function<void()> on_exit) {
  // A clone has its own list of the requests that have been read through it.
  const int clone_descriptor = open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  if (clone_descriptor < 0) {
    return MakeSystemError("open", "/dev/fuse");
  }
  const absl::Cleanup close_clone = [&] { close(clone_descriptor); };
  if (ioctl(clone_descriptor, FUSE_DEV_IOC_CLONE, &fuse_descriptor) != 0) {
    return MakeSystemError("clone", "/dev/fuse");
  }
  HelperRequestHeader header{.mount_device = ReadCachedDevice(mount_point)};
  LimitDirtyPages(header.mount_device);
  std::string path = mount_point;
  HelperMessage message(header, path);
  message.SetDescriptor(clone_descriptor);
  if (sendmsg(socket_.native_handle(), &message.message, MSG_NOSIGNAL) < 0) {
    return MakeSystemError("contact", "the helper process");
  }
  fuse_descriptor_ = fuse_descriptor;
  on_exit_ = std::move(on_exit);
  WaitForReplies();
  return {};
}

void HelperProcess::Stop() {
  // Recalls can no longer drop pages, so they expire now.
  registry_.expiry_time = Instant();
  is_stopped_ = true;
  for (const auto& [call_number, call] : std::exchange(running_calls_, {})) {
    call->thread_id = 0;
    call->has_ended.Set();
  }
}

void HelperProcess::CleanUpKilledHelper(int fuse_descriptor) {
  const auto has_killed_threads = [this] { return HasKilledThreads(process_id_); };
  if (has_exited_ || has_killed_threads()) {
    InvalidatePagesAndFailRequests({fuse_descriptor}, registry_, has_killed_threads);
  }
  cleanup_ended_.Set();
}

Task<> HelperProcess::WaitForCleanup() {
  // The cleanup waits for the running requests, and the caller may be one of them.
  // A recall is never abandoned.
  const CallContext& context = co_await GetCallContext();
  while (has_exited_ && !cleanup_ended_.IsSet() && !IsAbandoned(context)) {
    co_await cleanup_ended_.WaitFor(kAbandonPollInterval);
  }
}

Task<> HelperProcess::WaitForOrphanedPages() {
  const bool has_orphaned_pages = registry_.HasOrphanedPages(fuse_descriptor_);
  // The limit is for a stopped or killed watchdog.
  const Instant deadline = loop_.Now() + std::chrono::seconds(6);
  while (has_orphaned_pages && !registry_.has_invalidated_orphaned_pages &&
         loop_.Now() < deadline) {
    co_await loop_.Sleep(std::chrono::milliseconds(10));
  }
  std::ranges::for_each(registry_.TakeTerminatedMappers(), LogTerminatedMapper);
}

void HelperProcess::Detach() {
  Stop();
  fuse_descriptor_ = -1;
  if (!socket_.is_open()) {
    return;
  }
  close(socket_.release());
  // The kernel may refuse notifications after the unmount. The limit is for a stopped process.
  constexpr int kMaxPollCount = 5000;
  const int poll_count = std::ranges::any_of(registry_.LoadFiles(),
                                             [](RegisteredFile file) { return file.node_id != 0; })
                             ? kMaxPollCount
                             : 0;
  for (int index = 0; index < poll_count; ++index) {
    const auto status = ReadProcessStatus(fmt::format("/proc/{}", watchdog_id_));
    if (!status || status->state == 'Z') {
      break;
    }
    usleep(1000);
  }
}

bool HelperProcess::TrySendCall(uint64_t call_number, HelperCall call) {
  HelperRequestHeader header{call_number, call.arguments};
  const HelperMessage message(header, call.path);
  return sendmsg(socket_.native_handle(), &message.message, MSG_NOSIGNAL | MSG_DONTWAIT) >= 0;
}

Task<> HelperProcess::SendCall(uint64_t call_number, HelperCall call) {
  // The socket's buffer is full, or the helper has ended and ReceiveReplies will notice that.
  while (!is_stopped_ && !TrySendCall(call_number, call)) {
    co_await loop_.Sleep(std::chrono::milliseconds(1));
  }
}

Task<> HelperProcess::StartSession() { return SendCall(kStartSessionNumber, {}); }

Task<Result<uint64_t>> HelperProcess::Run(HelperCall call, pid_t& thread_id) {
  if (call.path.size() >= PATH_MAX) {
    co_return MakeError(ENAMETOOLONG);
  }
  const uint64_t call_number = ++last_call_number_;
  co_await SendCall(call_number, std::move(call));
  RunningCall running{thread_id, Event(loop_)};
  if (!is_stopped_) {
    running_calls_[call_number] = &running;
    const absl::Cleanup remove_call = [&] { running_calls_.erase(call_number); };
    // A killed helper keeps its socket open for as long as one of its threads is blocked.
    constexpr Duration kCheckInterval = std::chrono::milliseconds(500);
    while (!co_await running.has_ended.WaitFor(kCheckInterval)) {
      // The read takes time in proportion to the number of running calls, so they share it.
      if (loop_.Now() < next_exit_check_time_) {
        continue;
      }
      next_exit_check_time_ = loop_.Now() + kCheckInterval;
      const auto status = ReadProcessStatus(fmt::format("/proc/{}", process_id_));
      if (status && status->state == 'Z') {
        HandleExit();
      }
    }
  }
  co_return running.result;
}

Task<Status> HelperProcess::OpenPath(std::string path, pid_t& thread_id) {
  HelperCall call{{.type = HelperCall::Type::kOpenPath}, std::move(path)};
  CO_RETURN_IF_ERROR(co_await Run(std::move(call), thread_id));
  co_return Status();
}

void HelperProcess::ReceiveReplies() {
  while (!is_stopped_) {
    HelperReply reply;
    const ssize_t size = recv(socket_.native_handle(), &reply, sizeof(reply), MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) {
      return;
    }
    if (size <= 0) {
      HandleExit();
    } else if (reply.call_number == 0) {
      process_id_ = reply.thread_id;
      watchdog_id_ = static_cast<pid_t>(reply.value);
    } else if (const auto found = running_calls_.find(reply.call_number);
               found != running_calls_.end()) {
      RunningCall& call = *found->second;
      call.thread_id = reply.thread_id;
      if (reply.thread_id == 0) {
        call.result =
            reply.error_code == 0 ? Result<uint64_t>(reply.value) : MakeError(reply.error_code);
        call.has_ended.Set();
      }
    }
  }
}

void HelperProcess::HandleExit() {
  has_exited_ = true;
  Stop();
  on_exit_();
}

void HelperProcess::WaitForReplies() {
  socket_.async_wait(asio::posix::descriptor_base::wait_read, [this](asio::error_code error) {
    if (!error) {
      ReceiveReplies();
      if (!is_stopped_) {
        WaitForReplies();
      }
    }
  });
}

}  // namespace diskbound
