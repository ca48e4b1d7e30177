#include "frontend/linux/perf_call_counters.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

namespace diskbound {
namespace {

// Returns the empty string after an error.
std::string ReadFromStart(int descriptor) {
  std::array<char, 2048> buffer{};
  const ssize_t size = pread(descriptor, buffer.data(), buffer.size(), 0);
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

void CloseOpenDescriptors(std::initializer_list<int> descriptors) {
  for (const int descriptor : descriptors) {
    if (descriptor >= 0) {
      close(descriptor);
    }
  }
}

// Returns 0 after an error. Uses a detached mount, since tracefs need not be mounted.
uint64_t ReadTracepointId(std::string_view name) {
  const int context = fsopen("tracefs", FSOPEN_CLOEXEC);
  fsconfig(context, FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  const int root = fsmount(context, FSMOUNT_CLOEXEC, 0);
  const int file =
      openat(root, fmt::format("events/raw_syscalls/{}/id", name).c_str(), O_RDONLY | O_CLOEXEC);
  const uint64_t id = std::strtoull(ReadFromStart(file).c_str(), nullptr, 10);
  CloseOpenDescriptors({file, root, context});
  return id;
}

int OpenPerfEvent(uint64_t tracepoint_id, pid_t thread_id, int group) {
  perf_event_attr attributes{};
  attributes.type = PERF_TYPE_TRACEPOINT;
  attributes.size = sizeof(attributes);
  attributes.config = tracepoint_id;
  attributes.read_format = PERF_FORMAT_GROUP | PERF_FORMAT_TOTAL_TIME_RUNNING;
  return static_cast<int>(
      syscall(SYS_perf_event_open, &attributes, thread_id, -1, group, PERF_FLAG_FD_CLOEXEC));
}

int OpenThreadFile(pid_t thread_id, std::string_view name) {
  return open(fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name).c_str(), O_RDONLY | O_CLOEXEC);
}

class PerfCallCounter final : public CallCounter {
 public:
  PerfCallCounter(PerfCallCounters::TracepointIds tracepoint_ids, pid_t thread_id,
                  std::shared_ptr<void> token)
      : token_(std::move(token)),
        thread_id_(thread_id),
        entry_event_(OpenPerfEvent(tracepoint_ids[0], thread_id, -1)),
        exit_event_(OpenPerfEvent(tracepoint_ids[1], thread_id, entry_event_)),
        call_file_(OpenThreadFile(thread_id, "syscall")) {}
  PerfCallCounter(const PerfCallCounter&) = delete;
  PerfCallCounter& operator=(const PerfCallCounter&) = delete;
  ~PerfCallCounter() override {
    CloseOpenDescriptors({exit_event_, entry_event_, call_file_, wait_file_, stack_file_});
  }

  void StopCounting() const { ioctl(entry_event_, PERF_EVENT_IOC_DISABLE, 0); }

  [[nodiscard]] std::optional<Reading> ReadCount() const override {
    struct {
      uint64_t member_count;
      uint64_t run_nanoseconds;
      std::array<uint64_t, 2> counts;
    } group{};
    if (read(entry_event_, &group, sizeof(group)) != sizeof(group)) {
      return std::nullopt;
    }
    return Reading{group.counts[0] + group.counts[1], group.run_nanoseconds};
  }

  [[nodiscard]] std::string ReadCallLine() const override { return ReadFromStart(call_file_); }

  bool IsSleeping() override {
    wait_file_ = wait_file_ >= 0 ? wait_file_ : OpenThreadFile(thread_id_, "wchan");
    return ReadFromStart(wait_file_).size() > 1;
  }

  std::string ReadKernelStack() override {
    stack_file_ = stack_file_ >= 0 ? stack_file_ : OpenThreadFile(thread_id_, "stack");
    return ReadFromStart(stack_file_);
  }

 private:
  const std::shared_ptr<void> token_;
  const pid_t thread_id_;
  const int entry_event_;
  const int exit_event_;
  const int call_file_;
  // These two are opened on first use.
  int wait_file_ = -1;
  int stack_file_ = -1;
};

// Closing a tracepoint's event waits for a mutex that the host's tracing tools share, and thousands
// of counters can become idle at once. Neither may delay the event loop.
void DeleteInBackground(const CallCounter* counter) {
  // Never destroyed, so that the exit does not wait for that mutex.
  static asio::thread_pool& pool = *new asio::thread_pool(1);
  asio::post(pool, [counter] { delete counter; });
}

}  // namespace

PerfCallCounters::PerfCallCounters(CallCounterState state) : state_(state) {
  if (state_ != CallCounterState::kOn) {
    return;
  }
  tracepoint_ids_ = {ReadTracepointId("sys_enter"), ReadTracepointId("sys_exit")};
  if (tracepoint_ids_[0] == 0 || tracepoint_ids_[1] == 0) {
    state_ = CallCounterState::kNoTracepoints;
    return;
  }
  const auto counter = std::make_shared<PerfCallCounter>(tracepoint_ids_, gettid(), counter_token_);
  if (counter->ReadCount().value_or(CallCounter::Reading()).event_count == 0) {
    state_ = CallCounterState::kNoPerfEvents;
    return;
  }
  counter->StopCounting();
  own_counter_ = counter;
}

size_t PerfCallCounters::GetMaxCounterCount() const {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  // With those of running calls, this leaves half of the descriptors for other uses.
  return own_counter_ ? std::min<size_t>(limit.rlim_cur / 12, 4096) : 0;
}

std::shared_ptr<CallCounter> PerfCallCounters::OpenCounter(pid_t thread_id) const {
  // A running call keeps its counter, also beyond GetMaxCounterCount.
  if (static_cast<size_t>(counter_token_.use_count()) > GetMaxCounterCount() * 6 / 5) {
    return nullptr;
  }
  return {new PerfCallCounter(tracepoint_ids_, thread_id, counter_token_), DeleteInBackground};
}

}  // namespace diskbound
