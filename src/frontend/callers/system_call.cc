#include "frontend/callers/system_call.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <sstream>
#include <thread>

#include "base/text_file.h"
#include "frontend/callers/i386_calls.h"

namespace diskbound {
namespace {

// Of /proc/TID/syscall: the number, six arguments, the stack pointer and the program counter.
constexpr size_t kCallLineFieldCount = 9;

std::string ReadThreadFile(pid_t thread_id, std::string_view name) {
  return ReadTextFile(fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name)).value_or("");
}

// A thread that has queued a request may be runnable for any time before it sleeps, but uses almost
// no CPU time until then. Returns "running" for a thread that does not wait.
std::string ReadCallLine(pid_t thread_id) {
  constexpr Duration kMaxRunTime = std::chrono::milliseconds(10);
  std::optional<Duration> first_run_time;
  while (true) {
    std::string line = ReadThreadFile(thread_id, "syscall");
    if (!line.starts_with("running")) {
      return line;
    }
    int64_t nanoseconds = 0;
    std::istringstream(ReadThreadFile(thread_id, "schedstat")) >> nanoseconds;
    // Without CONFIG_SCHED_INFO, assume that the thread gets 1% of a CPU.
    const Duration run_time = nanoseconds > 0
                                  ? Duration(nanoseconds)
                                  : std::chrono::steady_clock::now().time_since_epoch() / 100;
    first_run_time = std::min(first_run_time.value_or(run_time), run_time);
    if (run_time - *first_run_time > kMaxRunTime) {
      return line;
    }
    std::this_thread::sleep_for(std::chrono::microseconds(20));
  }
}

bool ReadsAtFilePosition(const SystemCall& call) {
  return call.number == SYS_read || call.number == SYS_readv ||
         (call.number == SYS_preadv2 && call.arguments[3] == UINT64_MAX);
}

bool WritesAtFilePosition(const SystemCall& call) {
  return call.IsAnyOf({SYS_write, SYS_writev}) ||
         (call.number == SYS_pwritev2 && call.arguments[3] == UINT64_MAX);
}

}  // namespace

bool SystemCall::IsAnyOf(std::initializer_list<int64_t> numbers) const {
  return std::ranges::count(numbers, number) > 0;
}

bool SystemCall::IsRename() const {
#ifdef SYS_rename
  if (number == SYS_rename) {
    return true;
  }
#endif
  return IsAnyOf({SYS_renameat, SYS_renameat2});
}

bool SystemCall::MayBeRename() const {
  return IsRename() || (!GetPathArguments() &&
                        !IsAnyOf({SYS_connect, SYS_sendto, SYS_sendmsg, SYS_sendmmsg, SYS_execve,
                                  SYS_execveat, SYS_chroot, SYS_mount, SYS_inotify_add_watch}));
}

bool SystemCall::MayBeChown() const {
#ifdef SYS_chown
  if (IsAnyOf({SYS_chown, SYS_lchown})) {
    return true;
  }
#endif
  return number < 0 || IsAnyOf({SYS_fchown, SYS_fchownat});
}

bool SystemCall::ChecksOnlyPermissions() const {
#ifdef SYS_stat
  if (IsAnyOf({SYS_stat, SYS_lstat})) {
    return false;
  }
#endif
  return GetPathArguments() && !IsAnyOf({SYS_fstat, SYS_newfstatat, SYS_statx});
}

bool SystemCall::ReadsCachedAttributes() const {
  return number == SYS_statx &&
         ((arguments[2] & AT_STATX_DONT_SYNC) != 0 || (arguments[3] & STATX_BASIC_STATS) == 0);
}

int SystemCall::GetWriteFlags() const {
  return number == SYS_pwritev2 ? static_cast<int>(arguments[5]) : 0;
}

std::optional<uint64_t> SystemCall::GetReadOffset() const {
  if (ReadsAtFilePosition(*this)) {
    return file_position;
  }
  const bool has_offset = number == SYS_pread64 || number == SYS_preadv || number == SYS_preadv2;
  return has_offset ? std::optional(arguments[3]) : std::nullopt;
}

std::optional<uint64_t> SystemCall::GetWriteOffset() const {
  if (WritesAtFilePosition(*this)) {
    return file_position;
  }
  return IsAnyOf({SYS_pwrite64, SYS_pwritev, SYS_pwritev2}) ? std::optional(arguments[3])
                                                            : std::nullopt;
}

int SystemCall::GetAccessMode() const {
#ifdef SYS_access
  if (number == SYS_access) {
    return static_cast<int>(arguments[1]);
  }
#endif
  return IsAnyOf({SYS_faccessat, SYS_faccessat2}) ? static_cast<int>(arguments[2]) : 0;
}

std::optional<int> SystemCall::GetOpenFlags() const {
  switch (number) {
#ifdef SYS_open
    case SYS_open:
      return static_cast<int>(arguments[1]);
    case SYS_creat:
      return O_CREAT | O_WRONLY | O_TRUNC;
#endif
    case SYS_openat:
      return static_cast<int>(arguments[2]);
    default:
      return std::nullopt;
  }
}

std::optional<std::vector<PathArgument>> SystemCall::GetPathArguments() const {
  const auto get_path = [this](size_t index) { return PathArgument{AT_FDCWD, arguments[index]}; };
  const auto get_path_at = [this](size_t index) {
    return PathArgument{static_cast<int>(arguments[index]), arguments[index + 1]};
  };
  if (IsAnyOf({SYS_fstat, SYS_fstatfs, SYS_fchdir, SYS_fchmod, SYS_fchown, SYS_fgetxattr,
               SYS_fsetxattr, SYS_flistxattr, SYS_fremovexattr})) {
    return std::vector<PathArgument>();
  }
  if (IsAnyOf({SYS_openat, SYS_openat2, SYS_newfstatat, SYS_statx, SYS_mkdirat, SYS_mknodat,
               SYS_unlinkat, SYS_fchmodat, SYS_fchownat, SYS_faccessat, SYS_faccessat2,
               SYS_utimensat, SYS_readlinkat})) {
    return std::vector{get_path_at(0)};
  }
  if (IsAnyOf({SYS_renameat, SYS_renameat2, SYS_linkat})) {
    return std::vector{get_path_at(0), get_path_at(2)};
  }
  if (number == SYS_symlinkat) {
    return std::vector{get_path_at(1)};
  }
  if (IsAnyOf({SYS_chdir, SYS_truncate, SYS_statfs, SYS_getxattr, SYS_lgetxattr, SYS_setxattr,
               SYS_lsetxattr, SYS_listxattr, SYS_llistxattr, SYS_removexattr, SYS_lremovexattr})) {
    return std::vector{get_path(0)};
  }
#ifdef SYS_open
  if (IsAnyOf({SYS_open, SYS_creat, SYS_stat, SYS_lstat, SYS_access, SYS_mkdir, SYS_rmdir,
               SYS_unlink, SYS_chmod, SYS_chown, SYS_lchown, SYS_readlink, SYS_mknod})) {
    return std::vector{get_path(0)};
  }
  if (IsAnyOf({SYS_rename, SYS_link})) {
    return std::vector{get_path(0), get_path(1)};
  }
  if (number == SYS_symlink) {
    return std::vector{get_path(1)};
  }
#endif
  return std::nullopt;
}

SystemCall InspectThread(pid_t thread_id, std::string text) {
  if (text.empty() || text.starts_with("running")) {
    text = ReadCallLine(thread_id);
  }
  if (text.empty() || text.starts_with("running")) {
    return {text.empty() ? SystemCall::State::kUnreadable : SystemCall::State::kRunning};
  }
  SystemCall call = {SystemCall::State::kSleeping};
  const absl::InlinedVector<absl::string_view, kCallLineFieldCount> fields =
      absl::StrSplit(text, ' ');
  uint64_t stack_pointer = 0;
  uint64_t program_counter = 0;
  bool is_valid = fields.size() == kCallLineFieldCount &&
                  absl::SimpleAtoi(fields[0], &call.number) &&
                  absl::SimpleHexAtoi(fields.end()[-2], &stack_pointer) &&
                  absl::SimpleHexAtoi(fields.back(), &program_counter);
  for (size_t index = 0; is_valid && index < call.arguments.size(); ++index) {
    is_valid = absl::SimpleHexAtoi(fields[index + 1], &call.arguments[index]);
  }
  if (!is_valid) {
    return {SystemCall::State::kSleeping};
  }
  // A worker of io_uring has a copy of its creator's registers, and a program counter of 0.
  if (program_counter == 0) {
    return {SystemCall::State::kUringWorker};
  }
  if (IsI386Call(thread_id, stack_pointer, program_counter)) {
    call = TranslateI386Call(call);
  }
  if (ReadsAtFilePosition(call) || WritesAtFilePosition(call)) {
    std::istringstream information(
        ReadThreadFile(thread_id, fmt::format("fdinfo/{}", static_cast<int>(call.arguments[0]))));
    std::string label;
    if (uint64_t position = 0; information >> label >> position && label == "pos:") {
      call.file_position = position;
    }
  }
  return call;
}

std::string ReadKernelStack(pid_t thread_id) {
  return ReadCallLine(thread_id).starts_with("running") ? "" : ReadThreadFile(thread_id, "stack");
}

std::optional<std::string> ReadPathArgument(pid_t thread_id, uint64_t address) {
  if (address == 0) {
    return "";
  }
  // The kernel pins each page of a read, and most paths are short.
  for (const size_t max_size : {256, PATH_MAX}) {
    std::string path(max_size, 'x');
    const iovec local = {path.data(), path.size()};
    const iovec remote = {std::bit_cast<void*>(address), path.size()};
    // The read ends at the first unmapped page.
    std::ignore = process_vm_readv(thread_id, &local, 1, &remote, 1, 0);
    if (const size_t size = path.find('\0'); size != std::string::npos) {
      path.resize(size);
      return path;
    }
  }
  return std::nullopt;
}

Task<SystemCall> ReadSystemCall(WorkerPool& workers, pid_t thread_id) {
  if (thread_id == 0) {
    co_return SystemCall();
  }
  const auto inspect = [thread_id] { return InspectThread(thread_id); };
  co_return (co_await workers.RunFunction(inspect)).value_or(SystemCall());
}

}  // namespace diskbound
