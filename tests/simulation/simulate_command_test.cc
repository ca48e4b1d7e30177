#include <nlohmann/json.hpp>

#include "support/program_paths.h"
#include "support/run_diskbound.h"

namespace diskbound {
namespace {

constexpr int kSeedsPerTest = 10;

CommandOutput RunSeeds(int first_seed, int seed_count, int job_count) {
  // The command has its own timeout per seed, which exceeds that of RunDiskbound with a sanitizer.
  const Result<CommandOutput> output =
      RunCommand({kDiskboundPath, "simulate", "--json", "--seed", std::to_string(first_seed),
                  "--count", std::to_string(seed_count), "--jobs", std::to_string(job_count)},
                 std::chrono::minutes(28));
  EXPECT_THAT(output, Succeeds());
  return output.value_or(CommandOutput{.exit_code = -1});
}

using FixedSeedTest = testing::TestWithParam<int>;

TEST_P(FixedSeedTest, Passes) {
  const CommandOutput output = RunSeeds(GetParam(), kSeedsPerTest, 1);
  ASSERT_THAT(output, ExitsWith(0));
  EXPECT_EQ(nlohmann::json::parse(output.standard_output)["passed_count"], kSeedsPerTest);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FixedSeedTest, testing::Range(0, 500, kSeedsPerTest));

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
