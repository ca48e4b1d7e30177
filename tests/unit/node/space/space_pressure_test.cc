// Fast heartbeats load the LUN, so nodes ask for them only when they make space come back sooner.
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;

class SpacePressureTest : public testing::Test {
 protected:
  static SimulatedClusterOptions GetOptions() {
    SimulatedClusterOptions options;
    options.format.orphan_record_count = 2;
    options.format.pool_record_count = 2;
    options.lun.command_timeout = 3 * options.format.lease_period;
    return options;
  }

  void SetUp() override { ASSERT_OK(cluster.MountAll()); }
  void TearDown() override {
    cluster.Heal();
    EXPECT_THAT(RunFinalCheck(cluster), Succeeds());
  }

  void WriteFile(const std::string& name, int mebibyte_count) {
    const Operation& opener = CreateFile(cluster, 0, {root, name}, 0);
    for (int index = 0; index < mebibyte_count; ++index) {
      ASSERT_EQ(cluster.Run(0, {.type = kWrite, .opener = &opener, .size = 1 << 20}).error, 0);
    }
    CloseFile(cluster, opener);
  }

  void Unlink(const std::string& name) {
    ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = {root, name}}).error, 0);
  }

  // Runs for half a lease period, and returns whether a node has set Slot::needs_space.
  bool ObservePressure() {
    const VolumeView view(cluster.GetLun().GetStore(), cluster.GetSuperblock());
    bool is_observed = false;
    for (int step = 0; step < 20; ++step) {
      cluster.GetWorld().RunFor(cluster.GetLeasePeriod() / 40);
      for (const SlotIndex index : cluster.GetSuperblock().GetSlotIndexes()) {
        is_observed |= view.ReadRecord<Slot>(Superblock::GetSlotAddress(index)).value().needs_space;
      }
    }
    return is_observed;
  }

  SimulatedCluster cluster{1, GetOptions()};
  const InodeId root = cluster.GetRoot();
};

TEST_F(SpacePressureTest, OnlyLargeOrphansSignalOnANearlyFullVolume) {
  WriteFile("filler", 48);
  WriteFile("large", 4);
  WriteFile("small", 0);
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  Unlink("small");
  EXPECT_FALSE(ObservePressure());
  Unlink("large");
  EXPECT_TRUE(ObservePressure());
}

TEST_F(SpacePressureTest, LongOrphanQueueSignalsOnlyWhileItAwaitsAGracePeriod) {
  for (size_t index = 0; index < OrphanQueue::kCapacity + 4; ++index) {
    // The file stays open, and so in the queue.
    CreateFile(cluster, 0, {root, "open"}, 0);
    Unlink("open");
  }
  EXPECT_TRUE(ObservePressure());
  WriteFile("closed", 0);
  Unlink("closed");
  EXPECT_FALSE(ObservePressure());
}

TEST_F(SpacePressureTest, PoolFullOfSlowWritesDoesNotSignal) {
  cluster.GetHooks().intercept_command = [](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.priority == Priority::kData;
  };
  cluster.RecordFault(cluster.GetLeasePeriod());
  constexpr int kFileCount = 10;
  int written_count = 0;
  const auto write_file = [&](const Operation& opener) -> Task<> {
    const Operation* write =
        co_await cluster.Execute(0, {.type = kWrite, .opener = &opener, .size = 1 << 20});
    written_count += write->HasSucceeded() ? 1 : 0;
  };
  std::vector<const Operation*> openers(kFileCount);
  for (int index = 0; index < kFileCount; ++index) {
    openers[index] = &CreateFile(cluster, 0, {root, std::to_string(index)}, 0);
  }
  for (const Operation* opener : openers) {
    cluster.GetWorld().Start(*cluster.GetNode(0).process, write_file(*opener));
  }
  EXPECT_FALSE(ObservePressure());
  EXPECT_LT(written_count, kFileCount);
  cluster.Heal();
  EXPECT_THAT(cluster.WaitUntil([&] { return written_count == kFileCount; },
                                cluster.GetLeasePeriod(), "every write succeeds"),
              Succeeds());
}

TEST_F(SpacePressureTest, PoolFullOfSlowWritesTimesOutWithRetryableError) {
  cluster.GetHooks().intercept_command = [](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.priority == Priority::kData;
  };
  cluster.RecordFault(2 * cluster.GetLeasePeriod());
  std::vector<const Operation*> openers(10);
  for (size_t index = 0; index < openers.size(); ++index) {
    openers[index] = &CreateFile(cluster, 0, {root, std::to_string(index)}, 0);
  }
  std::set<int> errors;
  const auto write_file = [&](const Operation& opener) -> Task<> {
    errors.insert(
        (co_await cluster.Execute(0, {.type = kWrite, .opener = &opener, .size = 1 << 20}))->error);
  };
  for (const Operation* opener : openers) {
    cluster.GetWorld().Start(*cluster.GetNode(0).process, write_file(*opener));
  }
  cluster.GetWorld().RunFor(2 * cluster.GetLeasePeriod());
  cluster.Heal();
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  EXPECT_THAT(errors, testing::ElementsAre(0, ETIMEDOUT));
}

}  // namespace
}  // namespace diskbound
