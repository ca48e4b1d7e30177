#include "testing/simulator/seed_runner.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>

#include "base/coverage.h"

namespace diskbound {
namespace {

using testing::Pair;

Result<uint64_t> RunInjectedSeed(uint64_t seed) {
  CountBranch("seed");
  if (seed == 3) {
    return MakeError(EPROTO, "injected");
  }
  if (seed == 7) {
    raise(SIGKILL);
  }
  if (seed == 50) {
    sleep(600);
  }
  if (seed == 90) {
    for (;;) {
      getppid();
    }
  }
  return seed;
}

TEST(SeedRunnerTest, ReportsErrorsCrashesAndHangsWithTheirSeeds) {
  size_t callback_count = 0;
  const Result<SeedReport> report = RunSeeds(
      {.first_seed = 1, .seed_count = 100, .job_count = 2, .seed_timeout = std::chrono::seconds(1)},
      RunInjectedSeed, [&](uint64_t, const std::string&) { ++callback_count; });
  ASSERT_TRUE(report);
  EXPECT_THAT(report->failures, testing::ElementsAre(Pair(3, "injected"), Pair(7, "signal SIGKILL"),
                                                     Pair(50, "no result after 7 s"),
                                                     Pair(90, "no result after 1 s of CPU time")));
  EXPECT_EQ(callback_count, 4);
  EXPECT_EQ(report->passed_count, 96);
  EXPECT_EQ(report->digest, 5050 - 3 - 7 - 50 - 90);
  EXPECT_EQ(report->branch_counts.at("seed"), 97);
}

}  // namespace
}  // namespace diskbound
