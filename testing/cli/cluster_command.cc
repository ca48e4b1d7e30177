#include <spdlog/spdlog.h>

#include <memory>

#include "cli/command.h"
#include "testing/local_cluster/local_cluster.h"

namespace diskbound {
namespace {

void AddDirectoryOption(CLI::App& command, std::string& directory) {
  command.add_option("--directory", directory, "Directory of the cluster")->required();
}

void DefineUp(CLI::App& cluster_command) {
  CLI::App& command = *cluster_command.add_subcommand(
      "up", "Start a disk server, format it, and mount the nodes at DIRECTORY/mnt/0 and up");
  command.allow_extras()->footer(
      "Other options go to disk-server. Its defaults here are --size 400T, --data-directory "
      "DIRECTORY/data and a free loopback port.");
  const auto options = std::make_shared<ClusterOptions>();
  const auto directory = std::make_shared<std::string>();
  AddDirectoryOption(command, *directory);
  command.add_option("--nodes", options->node_count, "Number of nodes")
      ->required()
      ->check(CLI::Range(size_t{0}, ClusterOptions::kMaxNodeCount));
  command.add_option("--profile", options->profile, "Latency and limits of the LUN")
      ->check(CLI::IsMember({"flash", "modest", "slow", "limited"}));
  AddDurationOption(command, "--lease-period", options->lease_period, "Passed to mkfs");
  command.add_option("--slots", options->slot_count, "Passed to mkfs");
  command.add_flag(
      "--affinity", options->has_affinity,
      "Keep each node, its connection's server thread and its bench threads on one core");
  command
      .add_option("--node-binary", options->node_binary,
                  "Another diskbound executable for mkfs and the nodes")
      ->check(CLI::ExistingFile);
  command
      .add_option("--mount-argument", options->mount_arguments,
                  "Passed to each mount, as in --mount-argument=--name=value; may be repeated")
      ->allow_extra_args(false);
  const auto option_lists = std::make_shared<std::vector<std::string>>();
  command
      .add_option("-o,--mount-options", *option_lists,
                  "Passed to each mount's -o, as in -o io_timeout=5s")
      ->type_name("LIST")
      ->allow_extra_args(false);
  SetAction(command, [&command, options, directory, option_lists]() -> Status {
    for (const std::string& list : *option_lists) {
      options->mount_arguments.insert(options->mount_arguments.end(), {"-o", list});
    }
    options->directory = *directory;
    options->binary = std::filesystem::read_symlink("/proc/self/exe");
    options->disk_server_arguments = command.remaining();
    ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::Start(*options));
    fmt::print("device: {}\n", cluster.GetDevice());
    if (cluster.GetNodeCount() > 0) {
      fmt::print("mounts: {}/{{0..{}}}\n", cluster.GetMountPoint(0).parent_path().native(),
                 cluster.GetNodeCount() - 1);
    }
    return {};
  });
}

void DefineDown(CLI::App& cluster_command) {
  CLI::App& command = *cluster_command.add_subcommand(
      "down", "Unmount the nodes and stop the disk server; the LUN and the logs are kept");
  struct Options {
    std::string directory;
    bool keep_disk_server = false;
    bool is_strict = false;
  };
  const auto options = std::make_shared<Options>();
  AddDirectoryOption(command, options->directory);
  command.add_flag("--keep-disk-server", options->keep_disk_server,
                   "Leave the disk server running, for fsck");
  command.add_flag("--strict", options->is_strict,
                   "Exit with code 1 if a process had crashed or had to be killed");
  SetAction(command, [options]() -> Status {
    ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::Open(options->directory));
    ASSIGN_OR_RETURN(const std::vector<std::string> problems,
                     options->keep_disk_server ? cluster.StopNodes() : cluster.Stop());
    for (const std::string& problem : problems) {
      spdlog::warn("{}", problem);
    }
    if (options->is_strict && !problems.empty()) {
      return MakeError(EIO, "{} processes did not stop cleanly", problems.size());
    }
    return {};
  });
}

void DefineMemberCommand(CLI::App& cluster_command, const std::string& name,
                         Status (LocalCluster::*operation)(ClusterMember) const,
                         const std::string& description) {
  CLI::App& command = *cluster_command.add_subcommand(name, description);
  const auto directory = std::make_shared<std::string>();
  const auto member = std::make_shared<ClusterMember>();
  AddDirectoryOption(command, *directory);
  CLI::App& target = *command.add_option_group("target");
  target.add_option("--node", member->node_index, "Index of the node");
  target.add_flag("--disk-server")->description("The disk server");
  target.require_option(1);
  SetAction(command, [directory, member, operation]() -> Status {
    ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::Open(*directory));
    return (cluster.*operation)(*member);
  });
}

void DefineCluster(CLI::App& application) {
  CLI::App& command =
      *application.add_subcommand("cluster", "Run a disk server and nodes on this machine");
  command.require_subcommand(1);
  DefineUp(command);
  DefineDown(command);
  DefineMemberCommand(command, "kill", &LocalCluster::Kill, "Send SIGKILL to one process");
  DefineMemberCommand(command, "pause", &LocalCluster::Pause, "Send SIGSTOP to one process");
  DefineMemberCommand(command, "resume", &LocalCluster::Resume, "Send SIGCONT to one process");
  DefineMemberCommand(command, "restart", &LocalCluster::Restart,
                      "Kill one process if it is running, and start it again");
}

const CommandRegistration kClusterRegistration(DefineCluster);

}  // namespace
}  // namespace diskbound
