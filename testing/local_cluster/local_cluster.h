// A disk server and node processes on this machine. All state is in the cluster's directory, so
// any process can open the cluster and control it:
//
//   cluster.json   settings
//   device         the disk server's tcp:// URL
//   data/          the LUN, unless the disk server was given other storage
//   mnt/N          node N's mount point
//   run/NAME.pid   pid files of disk-server and node-N
//   log/NAME.log   their output
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "testing/local_cluster/cluster_options.h"
#include "testing/local_cluster/member_processes.h"

namespace diskbound {

// Destroying the object leaves the cluster running. Threads may control different members at once.
class LocalCluster {
 public:
  // Starts the disk server, formats the LUN and mounts every node. The volume of a stopped cluster
  // in the same directory is mounted as it is. After a failure no process is left running.
  static Result<LocalCluster> Start(ClusterOptions options);
  static Result<LocalCluster> Open(const std::filesystem::path& directory);

  [[nodiscard]] size_t GetNodeCount() const { return state_.node_count; }
  [[nodiscard]] const std::string& GetDevice() const { return state_.device; }
  [[nodiscard]] Duration GetLeasePeriod() const { return state_.GetLeasePeriod(); }
  // Whether the LUN survives a restart of the disk server.
  [[nodiscard]] bool IsPersistent() const { return !state_.data_directory.empty(); }
  [[nodiscard]] std::filesystem::path GetMountPoint(size_t node_index) const;
  [[nodiscard]] std::filesystem::path GetLogPath(ClusterMember member) const {
    return processes_.GetLogPath(member);
  }
  // Empty unless the cluster has affinity.
  [[nodiscard]] std::optional<int> GetNodeCpu(size_t node_index) const;
  // Fails if the member is not running.
  [[nodiscard]] Result<Process> OpenProcess(ClusterMember member) const {
    return processes_.Open(member);
  }

  // SIGKILL, then waits for the exit. A killed node's mount answers ENOTCONN.
  [[nodiscard]] Status Kill(ClusterMember member) const { return processes_.Kill(member); }
  // SIGSTOP and SIGCONT. Pause() returns once every thread has stopped.
  [[nodiscard]] Status Pause(ClusterMember member) const { return processes_.Pause(member); }
  [[nodiscard]] Status Resume(ClusterMember member) const { return processes_.Resume(member); }
  // Kills the member if it is running, starts it under the same name or on the same port, and waits
  // until it serves.
  [[nodiscard]] Status Restart(ClusterMember member) const;

  // Unmounts every node, whether running, paused or dead, and leaves the disk server running.
  // Returns a description of each node that had crashed or that did not exit cleanly.
  [[nodiscard]] Result<std::vector<std::string>> StopNodes() const;
  // StopNodes(), then the same for the disk server. Keeps the LUN and the logs.
  [[nodiscard]] Result<std::vector<std::string>> Stop() const;

 private:
  struct StartingNode {
    size_t index = 0;
    Process process;
    // The size of the log before the process started.
    size_t old_log_size = 0;
  };

  LocalCluster(std::filesystem::path directory, ClusterState state);

  Status AdoptPreviousVolume();
  Status StartMembers();
  [[nodiscard]] Status RunMkfs() const;
  // Returns the URL on which it listens.
  [[nodiscard]] Result<std::string> StartDiskServer() const;
  [[nodiscard]] Result<StartingNode> SpawnNode(size_t node_index) const;
  [[nodiscard]] Status WaitUntilMounted(StartingNode& node) const;
  [[nodiscard]] Status StopMembers(const std::vector<ClusterMember>& members, Duration timeout,
                                   std::vector<std::string>& problems) const;

  std::filesystem::path directory_;
  ClusterState state_;
  MemberProcesses processes_;
};

}  // namespace diskbound
