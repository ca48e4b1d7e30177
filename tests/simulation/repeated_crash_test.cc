#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;
using namespace std::chrono_literals;

// Publishes files under a few names for ever.
Task<> PublishFiles(SimulatedCluster& cluster, size_t index) {
  Random& random = cluster.GetWorld().GetRandom();
  const EntryName temporary = {cluster.GetRoot(), std::to_string(index)};
  while (true) {
    const Operation* const opener =
        co_await cluster.Execute(index, {.type = kCreate, .entry = temporary, .flags = O_RDWR});
    if (opener->HasSucceeded()) {
      co_await cluster.Execute(
          index, {.type = kWrite, .opener = opener, .size = random.GenerateLogarithmic(1, 20'000)});
      co_await cluster.Execute(
          index, {.type = kRename,
                  .entry = temporary,
                  .target = {cluster.GetRoot(), MakeLongName(random.GenerateBelow(20))}});
      cluster.Release(*opener);
    }
    co_await cluster.GetNode(index).process->Sleep(random.GenerateDuration(10ms, 10s));
  }
}

using RepeatedCrashTest = FencingModeTest;

// With one spare slot, any slot or quarantine that a restart leaves behind soon fails a mount.
TEST_P(RepeatedCrashTest, SpaceAndInodesAreExactAfterOneThousandCrashes) {
  SimulatedClusterOptions options = GetOptions(3);
  options.format.journal_capacity = 2048;
  SimulatedCluster cluster(1, options);
  World& world = cluster.GetWorld();
  Random& random = world.GetRandom();
  cluster.GetHooks().run_clients = [&](size_t index) { return PublishFiles(cluster, index); };
  size_t victim = 0;
  uint64_t command_count = 0;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan&) {
    victim = cluster.GetNodeIndex(*command.process);
    command_count += command.priority == Priority::kHeartbeat ? 0 : 1;
  };
  ASSERT_OK(cluster.MountAll());
  for (int crash_count = 1; crash_count <= 1000; ++crash_count) {
    const uint64_t crash_point = command_count + random.GenerateBetween(1, 150);
    ASSERT_OK(cluster.WaitUntil([&] { return command_count >= crash_point; }, 1h, "commands"));
    const size_t index = victim;
    cluster.CrashNode(index, crash_count % 7 == 0);
    world.RunFor(crash_count % 20 == 0 ? cluster.GetLeasePeriod() : 0s);
    cluster.StartNode(index);
    if (crash_count % 100 == 0) {
      ASSERT_OK(cluster.MountAll());
      world.RunFor(cluster.GetLeasePeriod() / 2);
      const Result<CheckReport> report = cluster.CheckVolumeCopy(/*verify_data=*/true);
      ASSERT_OK(report);
      EXPECT_EQ(report->quarantined_block_count, 0);
    }
  }
  cluster.GetHooks().run_clients = nullptr;
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
    cluster.CrashNode(index);
  }
  ASSERT_OK(RunFinalCheck(cluster));
}

INSTANTIATE_TEST_SUITE_P(Fencing, RepeatedCrashTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
