#include "testing/local_cluster/local_cluster.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <csignal>
#include <future>

#include "base/text_file.h"
#include "testing/cpu_affinity/cpu_affinity.h"
#include "testing/local_cluster/fuse_mount.h"

namespace diskbound {

namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// Long enough for --preallocate to take 100 GB from a slow hypervisor.
constexpr Duration kDiskServerStartTimeout = 600s;
constexpr std::string_view kListeningPrefix = "listening on ";
constexpr std::string_view kCleanStopSuffix = "] the node has stopped cleanly\n";
constexpr std::string_view kMountedPrefix = "] mounted ";
constexpr std::string_view kUrlScheme = "tcp://";

Status CreateDirectories(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path, error);
  if (error) {
    return MakeError(error.value(), "create {}: {}", path.native(), error.message());
  }
  return {};
}

}  // namespace

LocalCluster::LocalCluster(fs::path directory, ClusterState state)
    : directory_(std::move(directory)), state_(std::move(state)), processes_(directory_, state_) {
  Process::StartSpawnThread();
}

Result<LocalCluster> LocalCluster::Open(const fs::path& directory) {
  ASSIGN_OR_RETURN(ClusterState state, ClusterState::Load(directory));
  return LocalCluster(fs::canonical(directory), std::move(state));
}

Result<LocalCluster> LocalCluster::Start(ClusterOptions options) {
  options.directory = fs::weakly_canonical(fs::absolute(options.directory));
  ClusterState state{.binary = fs::absolute(options.binary),
                     .node_binary = fs::absolute(options.node_binary.empty() ? options.binary
                                                                             : options.node_binary),
                     .working_directory = fs::current_path(),
                     .node_count = options.node_count,
                     .mount_arguments = options.mount_arguments,
                     .lease_period_ns = options.lease_period.count(),
                     .slot_count = options.slot_count,
                     .cpus = options.has_affinity ? GetAllowedCpus() : std::vector<int>()};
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
  bool is_running = previous->processes_.Open(ClusterMember::ForDiskServer()).has_value();
  for (size_t index = 0; index < previous->GetNodeCount(); ++index) {
    is_running = is_running || IsMounted(GetMountPoint(index)) ||
                 previous->processes_.Open(ClusterMember::ForNode(index));
  }
  if (is_running) {
    return MakeError(EBUSY, "the cluster in {} is up; run 'cluster down' first",
                     directory_.native());
  }
  return state_.AdoptVolume(previous->state_);
}

Status LocalCluster::StartMembers() {
  RETURN_IF_ERROR(state_.Save(directory_));
  ASSIGN_OR_RETURN(state_.device, StartDiskServer());
  state_.disk_server_arguments = ReplaceOption(state_.disk_server_arguments, "--listen",
                                               state_.device.substr(kUrlScheme.size()));
  RETURN_IF_ERROR(WriteTextFile(directory_ / "device", state_.device + "\n"));
  if (!state_.is_formatted) {
    RETURN_IF_ERROR(RunMkfs());
    state_.is_formatted = true;
  }
  RETURN_IF_ERROR(state_.Save(directory_));

  std::vector<StartingNode> nodes;
  for (size_t index = 0; index < GetNodeCount(); ++index) {
    ASSIGN_OR_RETURN(StartingNode node, SpawnNode(index));
    nodes.push_back(std::move(node));
  }
  for (StartingNode& node : nodes) {
    RETURN_IF_ERROR(WaitUntilMounted(node));
  }
  return {};
}

Status LocalCluster::RunMkfs() const {
  std::vector<std::string> arguments = {state_.node_binary, "mkfs", state_.device};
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
  const size_t old_log_size = processes_.ReadLog(member).size();
  std::vector<std::string> arguments = state_.disk_server_arguments;
  arguments.insert(arguments.begin(), {state_.binary, "disk-server"});
  ASSIGN_OR_RETURN(Process process, processes_.Spawn(member, std::move(arguments)));

  std::string url;
  const auto find_url = [&] {
    const std::string log = processes_.ReadLog(member);
    const size_t start = log.find(kListeningPrefix, old_log_size);
    const size_t end = log.find_first_of(" \n", log.find(kUrlScheme, start));
    if (end != std::string::npos) {
      url = log.substr(0, end).substr(start + kListeningPrefix.size());
    }
    return !url.empty();
  };
  RETURN_IF_ERROR(processes_.WaitUntilStarted(member, process, kDiskServerStartTimeout, find_url));
  return url;
}

Result<LocalCluster::StartingNode> LocalCluster::SpawnNode(size_t node_index) const {
  const ClusterMember member = ClusterMember::ForNode(node_index);
  RETURN_IF_ERROR(DetachMount(GetMountPoint(node_index)));
  RETURN_IF_ERROR(CreateDirectories(GetMountPoint(node_index)));
  std::vector<std::string> arguments = {
      state_.node_binary, "mount",          state_.device, GetMountPoint(node_index),
      "--node-name",      member.GetName(), "--foreground"};
  arguments.insert(arguments.end(), state_.mount_arguments.begin(), state_.mount_arguments.end());
  const size_t old_log_size = processes_.ReadLog(member).size();
  ASSIGN_OR_RETURN(Process process,
                   processes_.Spawn(member, std::move(arguments), GetNodeCpu(node_index)));
  return StartingNode{node_index, std::move(process), old_log_size};
}

Status LocalCluster::WaitUntilMounted(StartingNode& node) const {
  const ClusterMember member = ClusterMember::ForNode(node.index);
  // The mount exists earlier, but the node's self-test keeps it busy until this line is logged.
  const auto is_serving = [&] {
    return processes_.ReadLog(member).find(kMountedPrefix, node.old_log_size) != std::string::npos;
  };
  return processes_.WaitUntilStarted(member, node.process, kProcessTimeout + 2 * GetLeasePeriod(),
                                     is_serving);
}

fs::path LocalCluster::GetMountPoint(size_t node_index) const {
  return directory_ / "mnt" / std::to_string(node_index);
}

std::optional<int> LocalCluster::GetNodeCpu(size_t node_index) const {
  if (state_.cpus.empty()) {
    return std::nullopt;
  }
  return state_.cpus[node_index % state_.cpus.size()];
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
  ASSIGN_OR_RETURN(StartingNode node, SpawnNode(*member.node_index));
  return WaitUntilMounted(node);
}

Status LocalCluster::StopMembers(const std::vector<ClusterMember>& members, Duration timeout,
                                 std::vector<std::string>& problems) const {
  const auto add_problem = [&](ClusterMember member, std::string_view problem) {
    problems.push_back(
        fmt::format("{} {}; see {}", member.GetName(), problem, GetLogPath(member).native()));
  };
  // An unmount can last until its node has left or has been killed.
  std::vector<std::future<Status>> unmounts;
  std::vector<std::pair<ClusterMember, Process>> stopping;
  for (const ClusterMember member : members) {
    Result<Process> process = processes_.Open(member);
    if (!process && processes_.RemovePidFile(member) &&
        !processes_.ReadLog(member).ends_with(kCleanStopSuffix)) {
      add_problem(member, "had exited unexpectedly");
    }
    if (process) {
      process->SendSignal(SIGCONT);
    }
    // A node leaves when it is unmounted. One that has no mount yet, like the server, on SIGTERM.
    if (member.node_index && IsMounted(GetMountPoint(*member.node_index))) {
      unmounts.push_back(
          std::async(std::launch::async, DetachMount, GetMountPoint(*member.node_index)));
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
               code != 0 && code != kSignalExitCodeBase + SIGTERM) {
      add_problem(member, fmt::format("exited with code {}", code));
    }
    processes_.RemovePidFile(member);
    if (member.node_index) {
      std::ignore = DetachMount(GetMountPoint(*member.node_index));
    }
  }
  for (std::future<Status>& unmount : unmounts) {
    RETURN_IF_ERROR(unmount.get());
  }
  return {};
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
