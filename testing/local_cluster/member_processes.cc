#include "testing/local_cluster/member_processes.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <csignal>

#include "base/text_file.h"

namespace diskbound {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(10);
constexpr size_t kLogExcerptSize = 1000;

// Returns false if `process` exits or `timeout` passes before `is_ready` returns true.
bool WaitUntilReady(Process& process, Duration timeout, const std::function<bool()>& is_ready) {
  const Clock::time_point deadline = Clock::now() + timeout;
  while (!is_ready()) {
    if (process.WaitForExit(kPollInterval) || Clock::now() > deadline) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::string ClusterMember::GetName() const {
  return node_index ? fmt::format("node-{}", *node_index) : "disk-server";
}

Status KillProcess(Process& process) {
  process.SendSignal(SIGKILL);
  if (!process.WaitForExit(kProcessTimeout)) {
    return MakeError(ETIMEDOUT, "process {} did not exit after SIGKILL", process.GetPid());
  }
  return {};
}

Result<Process> MemberProcesses::Spawn(ClusterMember member, std::vector<std::string> arguments,
                                       std::optional<int> cpu) const {
  ASSIGN_OR_RETURN(Process process, Process::Spawn({.arguments = std::move(arguments),
                                                    .output_path = GetLogPath(member),
                                                    .error_path = GetLogPath(member),
                                                    .working_directory = working_directory_,
                                                    .cpu = cpu}));
  if (const Status status = process.SavePidFile(GetPidPath(member)); !status) {
    std::ignore = KillProcess(process);
    return tl::unexpected(status.error());
  }
  return process;
}

Status MemberProcesses::WaitUntilStarted(ClusterMember member, Process& process, Duration timeout,
                                         const std::function<bool()>& is_started) const {
  if (WaitUntilReady(process, timeout, is_started)) {
    return {};
  }
  const char* reason = process.IsRunning() ? "timed out while starting" : "failed to start";
  std::ignore = Kill(member);
  std::string log = ReadLog(member);
  log.erase(0, log.size() - std::min(log.size(), kLogExcerptSize));
  absl::StripAsciiWhitespace(&log);
  return MakeError(EIO, "{} {}; {} ends with:\n{}", member.GetName(), reason,
                   GetLogPath(member).native(), log);
}

Result<Process> MemberProcesses::Open(ClusterMember member) const {
  if (member.node_index && *member.node_index >= node_count_) {
    return MakeError(EINVAL, "invalid node index {}: the cluster has {} nodes", *member.node_index,
                     node_count_);
  }
  Result<Process> process = Process::LoadPidFile(GetPidPath(member));
  if (HasErrorCode(process, ENOENT) || HasErrorCode(process, ESRCH) ||
      (process && !process->IsRunning())) {
    return MakeError(ESRCH, "{} is not running", member.GetName());
  }
  return process;
}

Status MemberProcesses::Kill(ClusterMember member) const {
  ASSIGN_OR_RETURN(Process process, Open(member));
  // A node's helper keeps the FUSE connection open. A request that is queued when it exits fails
  // with ECONNABORTED, and only later ones with ENOTCONN.
  std::vector<Process> children = process.OpenChildren();
  RETURN_IF_ERROR(KillProcess(process));
  RemovePidFile(member);
  for (Process& child : children) {
    if (!child.WaitForExit(kProcessTimeout)) {
      return MakeError(ETIMEDOUT, "child process {} of {} did not exit", child.GetPid(),
                       member.GetName());
    }
  }
  return {};
}

Status MemberProcesses::Pause(ClusterMember member) const {
  ASSIGN_OR_RETURN(Process process, Open(member));
  process.SendSignal(SIGSTOP);
  if (!WaitUntilReady(process, kProcessTimeout, [&] { return process.IsStopped(); })) {
    return MakeError(process.IsRunning() ? ETIMEDOUT : ESRCH, "{} did not stop after SIGSTOP",
                     member.GetName());
  }
  return {};
}

Status MemberProcesses::Resume(ClusterMember member) const {
  return Open(member).map([](const Process& process) { process.SendSignal(SIGCONT); });
}

bool MemberProcesses::RemovePidFile(ClusterMember member) const {
  return unlink(GetPidPath(member).c_str()) == 0;
}

std::string MemberProcesses::ReadLog(ClusterMember member) const {
  return ReadTextFile(GetLogPath(member)).value_or("");
}

fs::path MemberProcesses::GetLogPath(ClusterMember member) const {
  return directory_ / "log" / (member.GetName() + ".log");
}

fs::path MemberProcesses::GetPidPath(ClusterMember member) const {
  return directory_ / "run" / (member.GetName() + ".pid");
}

}  // namespace diskbound
