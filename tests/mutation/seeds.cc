// The seeds that `make test` runs through `diskbound simulate`, here inside the test process.
#include "support/scenario_support.h"
#include "testing/simulator/simulation.h"

namespace diskbound {
namespace {

using Simulation = testing::TestWithParam<int>;

TEST_P(Simulation, Seed) {
  spdlog::set_level(spdlog::level::critical);
  ASSERT_OK(RunSimulation(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(, Simulation, testing::Range(0, 500));

}  // namespace
}  // namespace diskbound
