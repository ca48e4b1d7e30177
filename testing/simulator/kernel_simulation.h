// One simulation of nodes whose kernels cache the size and pages of a shared file.
#pragma once

#include <cstdint>

#include "base/result.h"

namespace diskbound {

// Runs KernelWorkload with pauses, crashes and takeovers. The result is as for RunSimulation.
Result<uint64_t> RunKernelSimulation(uint64_t seed);

}  // namespace diskbound
