// Random clients: when they run, and the sequences of operations that they issue.
#pragma once

#include "testing/simulator/request_generator.h"
#include "testing/simulator/tree_workload.h"

namespace diskbound {

// Clients work in phases that start at the same instants on all nodes, so that they contend, with
// idle time in between, so that leases run out. All share one RequestGenerator.
class Workload {
 public:
  explicit Workload(SimulatedCluster& cluster);

  [[nodiscard]] const std::vector<Instant>& GetPhaseStarts() const { return phase_starts_; }
  [[nodiscard]] bool HasRunningClients() const { return running_node_count_ > 0; }

  // Creates files on node 0 until only about `free_block_count` blocks are left.
  Task<> FillVolume(uint64_t free_block_count);
  // Adds a TreeWorkload. Runs on node 0.
  Task<> CreateTrees() { return trees_.emplace(cluster_).CreateTrees(); }
  // The first phase starts now.
  void SchedulePhases();
  // Makes the clients return after their running operations.
  void Stop() { is_stopped_ = true; }
  // Runs the node's clients through the remaining phases.
  Task<> RunClients(size_t node_index);
  // Makes the node unmount after its running operations, and start again after `downtime`.
  void RequestRemount(size_t node_index, Duration downtime);

 private:
  struct Client {
    size_t node_index;
    std::vector<const Operation*> openers{};
  };
  // Bounds the ambiguity that CheckFileHistory must search through.
  struct FileState {
    uint64_t max_size = 0;
    int running_mutation_count = 0;
    int unread_mutation_count = 0;
  };

  Task<> RunClient(size_t node_index);
  Task<> RunSnapshotClient(size_t node_index);
  Task<> RunTreeClient(size_t node_index);
  Task<> RunRandomOperation(Client& client);
  Task<> PublishFile(Client& client);
  Task<> PublishBatch(Client& client);
  Task<> ScanDirectory(Client& client);
  Task<> RunPathOperation(Client& client);
  Task<EntryName> ResolvePath(Client& client, uint32_t caller);
  Task<> OpenManyFiles(Client& client);
  Task<> FillLockList(Client& client);
  Task<> RepeatLocks(Client& client);
  Task<> ChurnFiles(Client& client);
  Task<> CloseFile(Client& client, size_t opener_index);
  Task<> AccessFile(Client& client, Operation request);
  // Returns null, without running it, if `request` conflicts with another client's on the node.
  // May repeat a request that times out, and then returns the last attempt.
  Task<const Operation*> Execute(Client& client, Operation request);

  SimulatedCluster& cluster_;
  Random random_;
  const WorkloadOptions options_;
  RequestGenerator generator_;
  std::optional<TreeWorkload> trees_;
  std::vector<Instant> phase_starts_;
  double operations_per_client_phase_ = 0;
  std::map<InodeId, FileState> file_states_;
  std::map<size_t, Duration> remount_downtimes_;
  size_t running_node_count_ = 0;
  size_t churn_count_ = 0;
  bool has_opened_many_files_ = false;
  size_t lock_burst_count_ = 0;
  bool has_filled_lock_list_ = false;
  bool is_stopped_ = false;
};

}  // namespace diskbound
