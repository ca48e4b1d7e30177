#include "testing/local_cluster/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <csignal>
#include <future>

// glibc 2.36 declares these functions without C linkage.
extern "C" {
#include <sys/pidfd.h>
}

#include "base/process_status.h"
#include "base/text_file.h"
#include "testing/cpu_affinity/cpu_affinity.h"

namespace diskbound {
namespace {

class SpawnThread {
 public:
  static SpawnThread& GetInstance() {
    static SpawnThread instance;
    return instance;
  }

  int Run(std::function<int()> function) {
    std::packaged_task<int()> task(std::move(function));
    std::future<int> result = task.get_future();
    asio::post(pool_, [task = std::move(task)]() mutable { task(); });
    return result.get();
  }

 private:
  SpawnThread() {
    CHECK(Run([] { return close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE); }) == 0);
  }

  asio::thread_pool pool_{1};
};

// Returns an errno value.
int CallPosixSpawn(const ProcessOptions& options, pid_t& pid) {
  // The child inherits this thread's affinity, and so has it before its first connection.
  const std::vector<int> allowed_cpus = GetAllowedCpus();
  if (const Status status = options.cpu ? SetAllowedCpus({*options.cpu}) : Status(); !status) {
    return status.error().code;
  }
  const absl::Cleanup restore_affinity = [&] { std::ignore = SetAllowedCpus(allowed_cpus); };

  std::vector<char*> arguments;
  arguments.reserve(options.arguments.size() + 1);
  for (const std::string& argument : options.arguments) {
    arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  arguments.push_back(nullptr);

  constexpr int kAppend = O_WRONLY | O_CREAT | O_APPEND;
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, options.output_path.c_str(), kAppend,
                                   0666);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, options.error_path.c_str(), kAppend,
                                   0666);
  posix_spawn_file_actions_addchdir_np(&actions, options.working_directory.c_str());
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  // Not a session: Linux gives each session an equal share of the CPUs, which starves the disk
  // server and the load generator beside 64 nodes.
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);

  const int error =
      posix_spawnp(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

// Returns text that no other process with this pid has had or will have.
Result<std::string> ReadIdentity(pid_t pid) {
  ASSIGN_OR_RETURN(const std::string boot_id, ReadTextFile("/proc/sys/kernel/random/boot_id"));
  const std::optional<ProcessStatus> status = ReadProcessStatus(fmt::format("/proc/{}", pid));
  if (!status) {
    return MakeError(ESRCH);
  }
  return fmt::format("{}{}\n", boot_id, status->start_time);
}

std::filesystem::path GetIdentityPath(std::filesystem::path pid_path) {
  return pid_path.replace_extension(".identity");
}

}  // namespace

void Process::StartSpawnThread() { SpawnThread::GetInstance(); }

Result<Process> Process::Spawn(const ProcessOptions& options) {
  CHECK(!options.arguments.empty());
  pid_t pid = 0;
  errno = SpawnThread::GetInstance().Run([&] { return CallPosixSpawn(options, pid); });
  if (errno != 0) {
    return MakeSystemError("start", options.arguments[0]);
  }
  return Open(pid);
}

Result<Process> Process::Open(pid_t pid) {
  const int descriptor = pidfd_open(pid, 0);
  if (descriptor < 0) {
    return MakeSystemError("open process", std::to_string(pid));
  }
  return Process(pid, descriptor);
}

Result<Process> Process::LoadPidFile(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path));
  pid_t pid = 0;
  if (!absl::SimpleAtoi(text, &pid) || pid <= 0) {
    return MakeError(EINVAL, "{} does not contain a pid", path.native());
  }
  ASSIGN_OR_RETURN(const std::string expected_identity, ReadTextFile(GetIdentityPath(path)));
  // The pidfd comes first: if the identity still matches afterwards, it refers to that process.
  Result<Process> process = Open(pid);
  if (ReadIdentity(pid).value_or("") != expected_identity) {
    return MakeError(ESRCH, "process {} of {} has exited", pid, path.native());
  }
  return process;
}

Process::Process(Process&& other) noexcept
    : pid_(other.pid_),
      descriptor_(std::exchange(other.descriptor_, -1)),
      exit_code_(other.exit_code_) {}

Process& Process::operator=(Process&& other) noexcept {
  std::swap(pid_, other.pid_);
  std::swap(descriptor_, other.descriptor_);
  std::swap(exit_code_, other.exit_code_);
  return *this;
}

Process::~Process() {
  if (descriptor_ >= 0) {
    close(descriptor_);
  }
}

Status Process::SavePidFile(const std::filesystem::path& path) const {
  ASSIGN_OR_RETURN(const std::string identity, ReadIdentity(pid_));
  RETURN_IF_ERROR(WriteTextFile(GetIdentityPath(path), identity));
  return WriteTextFile(path, fmt::format("{}\n", pid_));
}

void Process::SendSignal(int signal_number) const {
  pidfd_send_signal(descriptor_, signal_number, nullptr, 0);
}

bool Process::IsStopped() const {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid_), error), end;
       !error && thread != end; thread.increment(error)) {
    if (ReadProcessStatus(thread->path()).value_or(ProcessStatus()).state != 'T') {
      return false;
    }
  }
  return !error;
}

std::vector<Process> Process::OpenChildren() const {
  std::vector<Process> children;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; !error && entry != end;
       entry.increment(error)) {
    pid_t pid = 0;
    if (absl::SimpleAtoi(entry->path().filename().native(), &pid) &&
        ReadProcessStatus(entry->path()).value_or(ProcessStatus()).parent_id == pid_) {
      if (Result<Process> child = Open(pid)) {
        children.push_back(std::move(*child));
      }
    }
  }
  return children;
}

std::optional<Duration> Process::GetCpuTime() const {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid_, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    return std::nullopt;
  }
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

bool Process::WaitForExit(Duration timeout) {
  pollfd request{.fd = descriptor_, .events = POLLIN};
  const int64_t milliseconds = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  if (TEMP_FAILURE_RETRY(poll(&request, 1, std::clamp<int64_t>(milliseconds, 0, INT_MAX))) <= 0) {
    return false;
  }
  siginfo_t information{};
  if (waitid(P_PIDFD, descriptor_, &information, WEXITED) == 0) {
    exit_code_ =
        information.si_status + (information.si_code == CLD_EXITED ? 0 : kSignalExitCodeBase);
  }
  return true;
}

Result<CommandOutput> RunCommand(const std::vector<std::string>& arguments, Duration timeout) {
  const int output = memfd_create("standard-output", MFD_CLOEXEC);
  const int error = memfd_create("standard-error", MFD_CLOEXEC);
  const absl::Cleanup close_files = [&] {
    close(output);
    close(error);
  };
  const ProcessOptions options{.arguments = arguments,
                               .output_path = fmt::format("/proc/{}/fd/{}", getpid(), output),
                               .error_path = fmt::format("/proc/{}/fd/{}", getpid(), error)};
  ASSIGN_OR_RETURN(Process process, Process::Spawn(options));
  const bool has_exited = process.WaitForExit(timeout);
  CommandOutput result;
  ASSIGN_OR_RETURN(result.standard_output, ReadTextFile(options.output_path));
  ASSIGN_OR_RETURN(result.standard_error, ReadTextFile(options.error_path));
  if (!has_exited) {
    process.SendSignal(SIGKILL);
    process.WaitForExit(std::chrono::seconds(1));
    return MakeError(ETIMEDOUT, "'{}' timed out: {}", fmt::join(arguments, " "),
                     result.standard_error);
  }
  if (!process.GetExitCode()) {
    return MakeError(ECHILD, "the exit code of {} is unknown: SIGCHLD is ignored", arguments[0]);
  }
  result.exit_code = *process.GetExitCode();
  return result;
}

}  // namespace diskbound
