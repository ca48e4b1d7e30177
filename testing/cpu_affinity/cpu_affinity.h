// The CPUs on which a thread may run.
#pragma once

#include <vector>

#include "base/result.h"

namespace diskbound {

// Returns the numbers of the calling thread's CPUs, in ascending order.
std::vector<int> GetAllowedCpus();

// Restricts the calling thread, and the threads and processes that it starts later, to `cpus`.
Status SetAllowedCpus(const std::vector<int>& cpus);

}  // namespace diskbound
