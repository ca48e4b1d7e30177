// Child processes, addressed by pidfd so that a signal never reaches a recycled pid.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"

namespace diskbound {

// As in a shell, a process that a signal ends has this plus the signal number as its exit code.
inline constexpr int kSignalExitCodeBase = 128;

struct ProcessOptions {
  // The program, found through PATH, and its arguments.
  std::vector<std::string> arguments;
  // Standard output and standard error are appended to these files.
  std::filesystem::path output_path = "/dev/null";
  std::filesystem::path error_path = "/dev/null";
  std::filesystem::path working_directory = ".";
  // The only CPU on which the process runs, if any.
  std::optional<int> cpu;
};

// A handle to one process. Destroying the handle leaves the process running.
class Process {
 public:
  // Starts the process in its own process group, with no descriptor of the caller.
  static Result<Process> Spawn(const ProcessOptions& options);

  // Spawn() runs on a thread with a private descriptor table, because a child that closes an
  // inherited file on a paused FUSE mount blocks in FLUSH. This starts that thread. The first
  // Spawn() does so too; call it earlier if such files will be open by then.
  static void StartSpawnThread();

  // Opens the process that SavePidFile() recorded. Fails with ENOENT if there is no such file, and
  // with ESRCH if the process is gone, even if another one now has its pid.
  static Result<Process> LoadPidFile(const std::filesystem::path& path);

  Process(Process&& other) noexcept;
  Process& operator=(Process&& other) noexcept;
  ~Process();

  // Writes the pid to `path`, and the boot id and start time to a file beside it.
  [[nodiscard]] Status SavePidFile(const std::filesystem::path& path) const;

  [[nodiscard]] pid_t GetPid() const { return pid_; }
  // Has no effect if the process has exited.
  void SendSignal(int signal_number) const;
  // Whether every thread has been stopped by a signal.
  [[nodiscard]] bool IsStopped() const;
  [[nodiscard]] std::vector<Process> OpenChildren() const;
  // The user and kernel time of all threads. Empty if the process is gone.
  [[nodiscard]] std::optional<Duration> GetCpuTime() const;
  // Returns whether the process has exited.
  bool WaitForExit(Duration timeout);
  bool IsRunning() { return !WaitForExit(Duration::zero()); }
  // Known only after WaitForExit() has returned true, and only to the parent.
  [[nodiscard]] std::optional<int> GetExitCode() const { return exit_code_; }

 private:
  Process(pid_t pid, int descriptor) : pid_(pid), descriptor_(descriptor) {}
  static Result<Process> Open(pid_t pid);

  pid_t pid_;
  int descriptor_;
  std::optional<int> exit_code_;
};

struct CommandOutput {
  int exit_code = 0;
  std::string standard_output;
  std::string standard_error;
};

// Runs a command to its end. After `timeout`, kills it and fails with ETIMEDOUT.
Result<CommandOutput> RunCommand(const std::vector<std::string>& arguments,
                                 Duration timeout = std::chrono::minutes(10));

}  // namespace diskbound
