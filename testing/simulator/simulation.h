// One whole-cluster simulation.
#pragma once

#include <cstdint>

#include "base/result.h"

namespace diskbound {

// The seed picks the cluster, the geometry, the workload and the faults. Returns a digest of the
// run, which depends only on the seed and the build's source, or the first violation. Faults, rare
// branches and results are counted with CountBranch.
Result<uint64_t> RunSimulation(uint64_t seed);

}  // namespace diskbound
