#include <nlohmann/json.hpp>

#include "support/program_paths.h"
#include "support/run_diskbound.h"
#include "support/shell_command.h"

namespace diskbound {
namespace {

constexpr int kSeedsPerTest = 10;

// The command has its own timeout per seed.
CommandOutput RunSeeds(int64_t first_seed, int seed_count, int job_count) {
  return RunShellCommand(fmt::format("exec '{}' simulate --json --seed {} --count {} --jobs {}",
                                     kDiskboundPath, first_seed, seed_count, job_count));
}

using FixedSeedTest = testing::TestWithParam<int>;

TEST_P(FixedSeedTest, Passes) {
  const CommandOutput output = RunSeeds(GetParam(), kSeedsPerTest, 1);
  ASSERT_THAT(output, ExitsWith(0));
  EXPECT_EQ(nlohmann::json::parse(output.standard_output)["passed_count"], kSeedsPerTest);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FixedSeedTest, testing::Range(0, 500, kSeedsPerTest));

using PreviouslyFailedSeedTest = testing::TestWithParam<int64_t>;

TEST_P(PreviouslyFailedSeedTest, Passes) { EXPECT_THAT(RunSeeds(GetParam(), 1, 1), ExitsWith(0)); }

// Add every seed that has failed, once its cause is fixed.
INSTANTIATE_TEST_SUITE_P(Seeds, PreviouslyFailedSeedTest,
                         testing::Values(5000754, 8001626, 8005078, 350000735, 400004067, 400018079,
                                         500016014, 600008544, 600021192, 600023214, 600035223,
                                         700000996, 2701100004567, 2701100005500, 2701100009472),
                         testing::PrintToStringParamName());

using RepeatedSeedTest = testing::TestWithParam<int>;

// The two processes differ in their addresses, and so in the order of their hash tables.
TEST_P(RepeatedSeedTest, SameSeedsGiveTheSameRun) {
  const CommandOutput first = RunSeeds(GetParam(), kSeedsPerTest, 1);
  ASSERT_THAT(first, ExitsWith(0));
  EXPECT_EQ(RunSeeds(GetParam(), kSeedsPerTest, 2).standard_output, first.standard_output);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepeatedSeedTest, testing::Range(1000, 1030, kSeedsPerTest));

TEST(SimulateCommandTest, RejectsInvalidRanges) {
  EXPECT_THAT(RunSeeds(-1, 1, 1), testing::Not(ExitsWith(0)));
  EXPECT_THAT(RunSeeds(1, 0, 1), testing::Not(ExitsWith(0)));
  EXPECT_THAT(RunSeeds(1, 1, 0), testing::Not(ExitsWith(0)));
}

}  // namespace
}  // namespace diskbound
