#include "cluster/local_cluster.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "cluster/fuse_mount.h"
#include "format/superblock.h"
#include "runtime/text_file.h"

namespace diskbound {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalCluster::State, binary, working_directory, node_count,
                                   disk_server_arguments, mount_arguments, device, data_directory,
                                   lease_period_ns, slot_count, is_formatted)

namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 10ms;
// For a process to start or to exit, in addition to any lease that it may have to wait out.
constexpr Duration kProcessTimeout = 60s;
// Long enough for --preallocate to take 100 GB from a slow hypervisor.
constexpr Duration kDiskServerStartTimeout = 600s;
constexpr size_t kLogExcerptSize = 1000;
constexpr std::string_view kListeningPrefix = "listening on ";
constexpr std::string_view kUrlScheme = "tcp://";

Status CreateDirectories(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path, error);
  if (error) {
    return MakeError(error.value(), "create {}: {}", path.native(), error.message());
  }
  return {};
}

Status KillProcess(Process& process) {
  process.SendSignal(SIGKILL);
  if (!process.WaitForExit(kProcessTimeout)) {
    return MakeError(ETIMEDOUT, "process {} did not exit after SIGKILL", process.GetPid());
  }
  return {};
}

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

LocalCluster::LocalCluster(fs::path directory, State state)
    : directory_(std::move(directory)), state_(std::move(state)) {
  Process::StartSpawnThread();
}

Result<LocalCluster> LocalCluster::Open(const fs::path& directory) {
  const Result<std::string> text = ReadTextFile(directory / "cluster.json");
  if (!text) {
    return MakeError(text.error().code, "no cluster in {}: {}", directory.native(),
                     text.error().ToString());
  }
  try {
    return LocalCluster(fs::canonical(directory), nlohmann::json::parse(*text).get<State>());
  } catch (const nlohmann::json::exception& exception) {
    return MakeError(EINVAL, "invalid cluster.json in {}: {}", directory.native(),
                     exception.what());
  }
}

Result<LocalCluster> LocalCluster::Start(ClusterOptions options) {
  options.directory = fs::weakly_canonical(fs::absolute(options.directory));
  State state{.binary = fs::absolute(options.binary),
              .working_directory = fs::current_path(),
              .node_count = options.node_count,
              .mount_arguments = options.mount_arguments,
              .lease_period_ns = options.lease_period.count(),
              .slot_count = options.slot_count};
  ASSIGN_OR_RETURN(state.disk_server_arguments, BuildDiskServerArguments(options));
  if (const auto data_directory = FindOption(state.disk_server_arguments, "--data-directory")) {
    state.data_directory = fs::weakly_canonical(fs::current_path() / *data_directory);
  }
  RETURN_IF_ERROR(CreateDirectories(options.directory / "run"));
  RETURN_IF_ERROR(CreateDirectories(options.directory / "log"));

  const int lock = open(options.directory.c_str(), O_RDONLY | O_CLOEXEC);
  const absl::Cleanup unlock = [lock] {
    flock(lock, LOCK_UN);
    close(lock);
  };
  if (flock(lock, LOCK_EX | LOCK_NB) != 0) {
    return MakeError(EBUSY, "a cluster is already starting in {}", options.directory.native());
  }
  LocalCluster cluster(options.directory, std::move(state));
  RETURN_IF_ERROR(cluster.AdoptPreviousVolume());
  if (const Status status = cluster.StartMembers(); !status) {
    std::ignore = cluster.Stop();
    return tl::unexpected(status.error());
  }
  return cluster;
}

Status LocalCluster::AdoptPreviousVolume() {
  const Result<LocalCluster> previous = Open(directory_);
  if (HasErrorCode(previous, ENOENT)) {
    return {};
  }
  RETURN_IF_ERROR(previous);
  bool is_running = previous->OpenRunningMember(ClusterMember::ForDiskServer()).has_value();
  for (size_t index = 0; index < previous->GetNodeCount(); ++index) {
    is_running = is_running || IsMounted(GetMountPoint(index)) ||
                 previous->OpenRunningMember(ClusterMember::ForNode(index));
  }
  if (is_running) {
    return MakeError(EBUSY, "the cluster in {} is up; run 'cluster down' first",
                     directory_.native());
  }
  const State& old_state = previous->state_;
  if (!old_state.is_formatted || !IsPersistent() || !fs::exists(state_.data_directory) ||
      old_state.data_directory != state_.data_directory) {
    return {};
  }
  if ((state_.lease_period_ns != 0 && GetLeasePeriod() != previous->GetLeasePeriod()) ||
      (state_.slot_count != 0 && state_.slot_count != old_state.slot_count)) {
    return MakeError(EEXIST, "{} holds a volume with another --lease-period or --slots",
                     state_.data_directory);
  }
  state_.is_formatted = true;
  state_.lease_period_ns = old_state.lease_period_ns;
  state_.slot_count = old_state.slot_count;
  return {};
}

Status LocalCluster::StartMembers() {
  RETURN_IF_ERROR(SaveState());
  ASSIGN_OR_RETURN(state_.device, StartDiskServer());
  state_.disk_server_arguments = ReplaceOption(state_.disk_server_arguments, "--listen",
                                               state_.device.substr(kUrlScheme.size()));
  RETURN_IF_ERROR(WriteTextFile(directory_ / "device", state_.device + "\n"));
  if (!state_.is_formatted) {
    RETURN_IF_ERROR(Format());
    state_.is_formatted = true;
  }
  RETURN_IF_ERROR(SaveState());

  std::vector<Process> nodes;
  for (size_t index = 0; index < GetNodeCount(); ++index) {
    ASSIGN_OR_RETURN(Process node, SpawnNode(index));
    nodes.push_back(std::move(node));
  }
  for (size_t index = 0; index < GetNodeCount(); ++index) {
    RETURN_IF_ERROR(WaitUntilMounted(index, nodes[index]));
  }
  return {};
}

Status LocalCluster::SaveState() const {
  try {
    return WriteTextFile(directory_ / "cluster.json", nlohmann::json(state_).dump(2) + "\n");
  } catch (const nlohmann::json::type_error&) {
    return MakeError(EINVAL, "the paths and arguments of a cluster must be valid UTF-8");
  }
}

Status LocalCluster::Format() const {
  std::vector<std::string> arguments = {state_.binary, "mkfs", state_.device};
  if (state_.lease_period_ns != 0) {
    arguments.push_back(fmt::format("--lease-period={}ns", state_.lease_period_ns));
  }
  if (state_.slot_count != 0) {
    arguments.push_back(fmt::format("--slots={}", state_.slot_count));
  }
  ASSIGN_OR_RETURN(const CommandOutput output, RunCommand(arguments));
  if (output.exit_code != 0) {
    return MakeError(EIO, "mkfs failed: {}",
                     std::string(absl::StripAsciiWhitespace(output.standard_error)));
  }
  return {};
}

Result<std::string> LocalCluster::StartDiskServer() const {
  const ClusterMember member = ClusterMember::ForDiskServer();
  const auto read_log = [&] { return ReadTextFile(GetLogPath(member)).value_or(""); };
  const size_t old_log_size = read_log().size();
  std::vector<std::string> arguments = state_.disk_server_arguments;
  arguments.insert(arguments.begin(), "disk-server");
  ASSIGN_OR_RETURN(Process process, SpawnMember(member, std::move(arguments)));

  std::string url;
  const auto find_url = [&] {
    const std::string log = read_log();
    const size_t start = log.find(kListeningPrefix, old_log_size);
    const size_t end = log.find_first_of(" \n", log.find(kUrlScheme, start));
    if (end != std::string::npos) {
      url = log.substr(0, end).substr(start + kListeningPrefix.size());
    }
    return !url.empty();
  };
  if (!WaitUntilReady(process, kDiskServerStartTimeout, find_url)) {
    return MakeStartError(member, process);
  }
  return url;
}

Result<Process> LocalCluster::SpawnNode(size_t node_index) const {
  const ClusterMember member = ClusterMember::ForNode(node_index);
  RETURN_IF_ERROR(DetachMount(GetMountPoint(node_index)));
  RETURN_IF_ERROR(CreateDirectories(GetMountPoint(node_index)));
  std::vector<std::string> arguments = {"mount",       state_.device,    GetMountPoint(node_index),
                                        "--node-name", member.GetName(), "--foreground"};
  arguments.insert(arguments.end(), state_.mount_arguments.begin(), state_.mount_arguments.end());
  return SpawnMember(member, std::move(arguments));
}

Status LocalCluster::WaitUntilMounted(size_t node_index, Process& process) const {
  const fs::path mount_point = GetMountPoint(node_index);
  const auto is_serving = [&] {
    struct stat attributes{};
    return IsMounted(mount_point) && stat(mount_point.c_str(), &attributes) == 0;
  };
  if (!WaitUntilReady(process, kProcessTimeout + 2 * GetLeasePeriod(), is_serving)) {
    return MakeStartError(ClusterMember::ForNode(node_index), process);
  }
  return {};
}

Result<Process> LocalCluster::SpawnMember(ClusterMember member,
                                          std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), state_.binary);
  ASSIGN_OR_RETURN(Process process,
                   Process::Spawn({.arguments = std::move(arguments),
                                   .output_path = GetLogPath(member),
                                   .error_path = GetLogPath(member),
                                   .working_directory = state_.working_directory}));
  if (const Status status = process.SavePidFile(GetPidPath(member)); !status) {
    std::ignore = KillProcess(process);
    return tl::unexpected(status.error());
  }
  return process;
}

tl::unexpected<Error> LocalCluster::MakeStartError(ClusterMember member, Process& process) const {
  const char* reason = process.IsRunning() ? "timed out while starting" : "failed to start";
  std::ignore = Kill(member);
  std::string log = ReadTextFile(GetLogPath(member)).value_or("");
  log.erase(0, log.size() - std::min(log.size(), kLogExcerptSize));
  absl::StripAsciiWhitespace(&log);
  return MakeError(EIO, "{} {}; {} ends with:\n{}", member.GetName(), reason,
                   GetLogPath(member).native(), log);
}

Duration LocalCluster::GetLeasePeriod() const {
  return state_.lease_period_ns == 0 ? Superblock().lease_period : Duration(state_.lease_period_ns);
}

fs::path LocalCluster::GetMountPoint(size_t node_index) const {
  return directory_ / "mnt" / std::to_string(node_index);
}

fs::path LocalCluster::GetLogPath(ClusterMember member) const {
  return directory_ / "log" / (member.GetName() + ".log");
}

fs::path LocalCluster::GetPidPath(ClusterMember member) const {
  return directory_ / "run" / (member.GetName() + ".pid");
}

Status LocalCluster::CheckMember(ClusterMember member) const {
  if (member.node_index && *member.node_index >= GetNodeCount()) {
    return MakeError(EINVAL, "invalid node index {}: the cluster has {} nodes", *member.node_index,
                     GetNodeCount());
  }
  return {};
}

Result<Process> LocalCluster::OpenRunningMember(ClusterMember member) const {
  RETURN_IF_ERROR(CheckMember(member));
  Result<Process> process = Process::LoadPidFile(GetPidPath(member));
  if (HasErrorCode(process, ENOENT) || HasErrorCode(process, ESRCH) ||
      (process && !process->IsRunning())) {
    return MakeError(ESRCH, "{} is not running", member.GetName());
  }
  return process;
}

Status LocalCluster::Kill(ClusterMember member) const {
  ASSIGN_OR_RETURN(Process process, OpenRunningMember(member));
  RETURN_IF_ERROR(KillProcess(process));
  // A pid file without its process marks a crash.
  unlink(GetPidPath(member).c_str());
  return {};
}

Status LocalCluster::Pause(ClusterMember member) const {
  ASSIGN_OR_RETURN(Process process, OpenRunningMember(member));
  process.SendSignal(SIGSTOP);
  if (!WaitUntilReady(process, kProcessTimeout, [&] { return process.IsStopped(); })) {
    return MakeError(process.IsRunning() ? ETIMEDOUT : ESRCH, "{} did not stop after SIGSTOP",
                     member.GetName());
  }
  return {};
}

Status LocalCluster::Resume(ClusterMember member) const {
  return OpenRunningMember(member).map([](const Process& process) { process.SendSignal(SIGCONT); });
}

Status LocalCluster::Restart(ClusterMember member) const {
  if (!member.node_index && !IsPersistent()) {
    return MakeError(EINVAL, "restarting a disk server with --memory would erase the volume");
  }
  if (Status status = Kill(member); !status && status.error().code != ESRCH) {
    return status;
  }
  if (!member.node_index) {
    return StartDiskServer().map([](const std::string&) {});
  }
  ASSIGN_OR_RETURN(Process process, SpawnNode(*member.node_index));
  return WaitUntilMounted(*member.node_index, process);
}

Status LocalCluster::StopMembers(const std::vector<ClusterMember>& members, Duration timeout,
                                 std::vector<std::string>& problems) const {
  const auto add_problem = [&](ClusterMember member, std::string_view problem) {
    problems.push_back(
        fmt::format("{} {}; see {}", member.GetName(), problem, GetLogPath(member).native()));
  };
  Status status;
  std::vector<std::pair<ClusterMember, Process>> stopping;
  for (const ClusterMember member : members) {
    Result<Process> process = OpenRunningMember(member);
    if (!process && unlink(GetPidPath(member).c_str()) == 0) {
      add_problem(member, "had exited unexpectedly");
    }
    if (process) {
      process->SendSignal(SIGCONT);
    }
    // A node leaves when it is unmounted. One that has no mount yet, like the server, on SIGTERM.
    if (member.node_index && IsMounted(GetMountPoint(*member.node_index))) {
      const Status detached = DetachMount(GetMountPoint(*member.node_index));
      status = status ? detached : status;
    } else if (process) {
      process->SendSignal(SIGTERM);
    }
    if (process) {
      stopping.emplace_back(member, std::move(*process));
    }
  }
  const Clock::time_point deadline = Clock::now() + timeout;
  for (auto& [member, process] : stopping) {
    if (!process.WaitForExit(deadline - Clock::now())) {
      add_problem(member, "did not exit and was killed");
      RETURN_IF_ERROR(KillProcess(process));
    } else if (const int code = process.GetExitCode().value_or(0);
               code != 0 && code != 128 + SIGTERM) {
      add_problem(member, fmt::format("exited with code {}", code));
    }
    unlink(GetPidPath(member).c_str());
    if (member.node_index) {
      std::ignore = DetachMount(GetMountPoint(*member.node_index));
    }
  }
  return status;
}

Result<std::vector<std::string>> LocalCluster::StopNodes() const {
  std::vector<ClusterMember> nodes;
  nodes.reserve(GetNodeCount());
  for (size_t index = 0; index < GetNodeCount(); ++index) {
    nodes.push_back(ClusterMember::ForNode(index));
  }
  // Without the disk server a node cannot leave cleanly, however long it waits.
  const bool has_disk_server = Resume(ClusterMember::ForDiskServer()).has_value();
  std::vector<std::string> problems;
  RETURN_IF_ERROR(
      StopMembers(nodes, has_disk_server ? kProcessTimeout / 2 + GetLeasePeriod() : 0s, problems));
  return problems;
}

Result<std::vector<std::string>> LocalCluster::Stop() const {
  Result<std::vector<std::string>> problems = StopNodes();
  std::vector<std::string> ignored_problems;
  RETURN_IF_ERROR(StopMembers({ClusterMember::ForDiskServer()}, kProcessTimeout,
                              problems ? *problems : ignored_problems));
  return problems;
}

}  // namespace diskbound
