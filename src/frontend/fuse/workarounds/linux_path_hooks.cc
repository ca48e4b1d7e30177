#include "frontend/fuse/workarounds/linux_path_hooks.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/process_status.h"
#include "frontend/fuse/workarounds/system_call.h"

namespace diskbound {
namespace {

Duration ConvertToDuration(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::string GetThreadDirectory(pid_t thread_id) {
  return fmt::format("/proc/{0}/task/{0}", thread_id);
}

// Whether `argument` starts on `device` and has none of `names` as a component. A walk from
// elsewhere may follow a symbolic link that the node does not see.
bool AvoidsNames(pid_t thread_id, const PathArgument& argument, const std::string& device,
                 const std::set<std::string>& names) {
  const std::string start =
      GetThreadDirectory(thread_id) +
      (argument.descriptor == AT_FDCWD ? "/cwd" : fmt::format("/fd/{}", argument.descriptor));
  const std::optional<std::string> path = ReadPathArgument(thread_id, argument.address);
  struct statx status{};
  if (!path || path->starts_with('/') ||
      statx(AT_FDCWD, start.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0 ||
      fmt::format("{}:{}", status.stx_dev_major, status.stx_dev_minor) != device) {
    return false;
  }
  const std::vector<std::string> components = absl::StrSplit(*path, '/');
  return std::ranges::none_of(components, [&](const auto& name) { return names.contains(name); });
}

bool HasStartedAfter(pid_t thread_id, Instant time) {
  const std::optional<ProcessStatus> status = ReadProcessStatus(GetThreadDirectory(thread_id));
  const Duration tick = Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK);
  return status && tick * static_cast<int64_t>(status->start_time) > time;
}

}  // namespace

LinuxPathHooks::LinuxPathHooks(WorkerPool& workers, const std::optional<std::string>& mount_device)
    : workers_(workers), mount_device_(mount_device) {
  timespec resolution{};
  clock_getres(CLOCK_MONOTONIC_COARSE, &resolution);
  tick_duration_ = ConvertToDuration(resolution);
}

Instant LinuxPathHooks::GetTime() const {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return ConvertToDuration(time);
}

// The reply makes the thread runnable, and it starts the timeout before it sleeps again or returns
// to user mode.
Task<bool> LinuxPathHooks::HasProcessedReply(pid_t thread_id, std::optional<uint64_t>& user_time) {
  const auto read_status = [thread_id] { return ReadProcessStatus(GetThreadDirectory(thread_id)); };
  const auto result = co_await workers_.RunFunction(read_status);
  if (!result) {
    co_return false;
  }
  const std::optional<ProcessStatus>& status = *result;
  if (!status || status->state != 'R') {
    co_return true;
  }
  user_time = user_time.value_or(status->user_time);
  co_return status->user_time >= *user_time + 2;
}

Task<bool> LinuxPathHooks::MayHaveWalked(pid_t thread_id, std::set<std::string> names,
                                         Instant time) {
  const auto is_new_thread = [thread_id, time] { return HasStartedAfter(thread_id, time); };
  if ((co_await workers_.RunFunction(is_new_thread)).value_or(false)) {
    co_return false;
  }
  const auto arguments = (co_await ReadSystemCall(workers_, thread_id)).GetPathArguments();
  if (!arguments) {
    co_return true;
  }
  const auto avoids_names = [thread_id, arguments, names, device = mount_device_.value_or("")] {
    return std::ranges::all_of(*arguments, [&](const PathArgument& argument) {
      return AvoidsNames(thread_id, argument, device, names);
    });
  };
  co_return !(co_await workers_.RunFunction(avoids_names)).value_or(false);
}

}  // namespace diskbound
