// KernelCache and the file keys on the model of the kernel.
#include "testing/simulator/kernel_simulation.h"

#include "support/scenario_support.h"

namespace diskbound {
namespace {

TEST(KernelSimulationTest, SeedsPass) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    ASSERT_OK(RunKernelSimulation(seed));
  }
}

}  // namespace
}  // namespace diskbound
