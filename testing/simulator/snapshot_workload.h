// Clients that create, read and delete snapshots and projects while the workload runs.
#pragma once

#include "testing/simulator/simulated_cluster.h"

namespace diskbound {

// Reads `snapshot` through the node, and reports a violation if it differs from its cut. Returns
// the first error of a call.
Task<Status> ReadSnapshot(SimulatedCluster& cluster, size_t node_index, SnapshotEntry snapshot);

// Runs one random operation on the node, and reports a violation if it fails without a reason.
Task<> RunSnapshotOperation(SimulatedCluster& cluster, size_t node_index, Random& random);

// After the faults: reads and deletes every snapshot, and then deletes every project.
Status RemoveSnapshots(SimulatedCluster& cluster);

}  // namespace diskbound
