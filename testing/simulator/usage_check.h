// Compares the usage that each project has counted with its files.
#pragma once

#include "testing/simulator/simulated_cluster.h"

namespace diskbound {

// After the faults: waits for the recounts that the nodes have requested, and fails if a usage then
// differs from what fsck finds.
Status CheckUsageCounters(SimulatedCluster& cluster);

}  // namespace diskbound
