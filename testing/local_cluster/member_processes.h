// The processes of a local cluster, found again through their pid files.
#pragma once

#include <functional>

#include "testing/local_cluster/cluster_state.h"
#include "testing/local_cluster/process.h"

namespace diskbound {

// For a process to start or to exit, in addition to any lease that it may have to wait out.
inline constexpr Duration kProcessTimeout = std::chrono::seconds(60);

// One process of a cluster.
struct ClusterMember {
  static ClusterMember ForNode(size_t index) { return {index}; }
  static ClusterMember ForDiskServer() { return {}; }

  [[nodiscard]] std::string GetName() const;

  // Empty for the disk server.
  std::optional<size_t> node_index;
};

// Sends SIGKILL and waits for the exit.
Status KillProcess(Process& process);

// Uses run/ and log/ in `directory`, which must exist. A pid file whose process is gone marks a
// crash, so whoever ends a member on purpose removes the file.
class MemberProcesses {
 public:
  MemberProcesses(std::filesystem::path directory, const ClusterState& state)
      : directory_(std::move(directory)),

        working_directory_(state.working_directory),
        node_count_(state.node_count) {}

  // `arguments` starts with the program. With `cpu`, the process runs only on that CPU.
  [[nodiscard]] Result<Process> Spawn(ClusterMember member, std::vector<std::string> arguments,
                                      std::optional<int> cpu = {}) const;
  // Polls `is_started`. If the member exits or `timeout` passes first, kills it and fails with the
  // end of its log.
  [[nodiscard]] Status WaitUntilStarted(ClusterMember member, Process& process, Duration timeout,
                                        const std::function<bool()>& is_started) const;

  // These fail with ESRCH if the member is not running, and with EINVAL if there is no such node.
  [[nodiscard]] Result<Process> Open(ClusterMember member) const;
  [[nodiscard]] Status Kill(ClusterMember member) const;
  [[nodiscard]] Status Pause(ClusterMember member) const;
  [[nodiscard]] Status Resume(ClusterMember member) const;

  // Returns whether the file existed.
  bool RemovePidFile(ClusterMember member) const;
  // Returns the output of all runs of the member so far.
  [[nodiscard]] std::string ReadLog(ClusterMember member) const;
  [[nodiscard]] std::filesystem::path GetLogPath(ClusterMember member) const;

 private:
  [[nodiscard]] std::filesystem::path GetPidPath(ClusterMember member) const;

  std::filesystem::path directory_;
  std::string working_directory_;
  size_t node_count_;
};

}  // namespace diskbound
