// Clients that remove trees, and go on using the inodes in them.
#pragma once

#include "testing/simulator/simulated_cluster.h"

namespace diskbound {

// The entries of the root that belong to these clients. Recorded listings omit them.
bool IsTreeWorkloadEntry(const DirectoryEntry& entry);

// The calls are not recorded. A change that commits on a freed file leaks or shares a block, or
// leaves a dangling entry, which fsck finds.
class TreeWorkload {
 public:
  explicit TreeWorkload(SimulatedCluster& cluster)
      : cluster_(cluster), random_(cluster.GetWorld().GetRandom().Generate()) {}

  // Creates the top directories and the first trees on node 0.
  Task<> CreateTrees();
  // Runs one random operation on the node, and reports a violation if it fails without a reason.
  Task<> RunOperation(size_t node_index);

 private:
  struct KnownInode {
    EntryName entry;
    InodeId id;
  };

  Task<Result<InodeId>> CreateDirectory(Filesystem& filesystem, InodeId parent);
  Task<Status> CreateFile(Filesystem& filesystem, InodeId directory);
  Task<Status> CreateTree(Filesystem& filesystem, InodeId parent, int depth);
  // Keeps a new file open while `directory` is removed.
  Task<Status> UseOpenFile(size_t node_index, KnownInode directory);
  Task<Status> UseOldFile(size_t node_index, InodeId id);
  // For a call through a handle that the node has opened as `incarnation`.
  [[nodiscard]] bool IsUnexplainedStaleError(const Status& status, size_t node_index,
                                             Incarnation incarnation) const;
  Task<Status> RunRandomCall(size_t node_index, std::string& description);
  EntryName GenerateEntry(InodeId directory) { return {directory, std::to_string(++name_count_)}; }

  SimulatedCluster& cluster_;
  Random random_;
  InodeId top_;
  // Receives what is moved or linked out of the trees.
  InodeId destination_;
  // These keep what has been removed.
  std::vector<KnownInode> directories_;
  std::vector<KnownInode> files_;
  uint64_t name_count_ = 0;
};

// After the faults: removes those entries. Peers may create them again.
void RemoveTreeWorkloadEntries(SimulatedCluster& cluster, size_t node_index);

}  // namespace diskbound
