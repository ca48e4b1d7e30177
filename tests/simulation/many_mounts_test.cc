// Nodes that mount together, as after a power failure.
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using ManyMountsTest = FencingModeTest;

TEST_P(ManyMountsTest, ConflictsPerNodeAreBounded) {
  constexpr size_t kMountCount = 40;
  SimulatedClusterOptions options = GetOptions(kMountCount);
  options.format.slot_count = 2 * kMountCount;
  SimulatedCluster cluster(1, options);
  std::map<std::string, size_t> attempt_counts;
  const Instant release_time = cluster.GetWorld().Now() + std::chrono::seconds(2);
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.kind == Command::Kind::kCompareAndWrite &&
        command.priority != Priority::kHeartbeat && command.sector >= kSlotTableSector &&
        command.sector < kSlotTableSector + options.format.slot_count.value()) {
      ++attempt_counts[command.initiator];
      // As on a busy LUN, all nodes have read the table before one of them acquires a slot.
      plan.request_delay = std::max<Duration>(release_time - cluster.GetWorld().Now(),
                                              std::chrono::milliseconds(200));
    }
  };
  ASSERT_OK(cluster.MountAll());
  for (const auto& [name, count] : attempt_counts) {
    EXPECT_LT(count, 16) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(Fencing, ManyMountsTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
