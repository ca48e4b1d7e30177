#include "testing/cpu_affinity/cpu_affinity.h"

#include <sched.h>

namespace diskbound {

std::vector<int> GetAllowedCpus() {
  cpu_set_t set{};
  CHECK(sched_getaffinity(0, sizeof(set), &set) == 0);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

Status SetAllowedCpus(const std::vector<int>& cpus) {
  cpu_set_t set{};
  for (const int cpu : cpus) {
    CPU_SET(cpu, &set);
  }
  if (sched_setaffinity(0, sizeof(set), &set) != 0) {
    return MakeSystemError("set the CPU affinity to", fmt::format("{}", fmt::join(cpus, ",")));
  }
  return {};
}

}  // namespace diskbound
