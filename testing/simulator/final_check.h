// The last phase of every simulation.
#pragma once

#include "testing/simulator/simulated_cluster.h"

namespace diskbound {

// Ends all faults and restarts every node. No client may be running on a node. Then it:
// 1. reads the whole tree, checks the history and runs fsck with data verification;
// 2. reads and deletes the snapshots, deletes everything else, and has every node publish and
// delete a file;
// 3. waits until no orphan is left and, if the LUN can drain or fence, no quarantine;
// 4. unmounts every node, and checks that every other block is free.
Status RunFinalCheck(SimulatedCluster& cluster);

}  // namespace diskbound
