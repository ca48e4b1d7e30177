// A compare-and-write that times out and is then refused, on a LUN that cannot be drained.
#include "unit/node/session/slot_support.h"

namespace diskbound {
namespace {

using enum OperationType;

class StraySwapTest : public FencingModeTest {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.MountAll());
    cluster.RecordFault(1000 * cluster.GetLeasePeriod());
  }

  // Each compare-and-write of the root bucket times out, and its repetition is refused. The very
  // first one is held, and the others are lost.
  void BreakBucket() {
    cluster.GetHooks().intercept_command = [this](const LunCommand& command, CommandPlan& plan) {
      if (command.kind == Command::Kind::kCompareAndWrite &&
          CoversRecord(command, root.GetAddress(kRootBucketIndex))) {
        plan.is_refused = !sent_images.insert(ComputeChecksum(command.data, 0)).second;
        (sent_images.size() == 1 ? plan.is_held : plan.is_request_lost) = !plan.is_refused;
      }
    };
  }

  SimulatedCluster cluster{1, {.lun = {.supports_drain = false}}};
  const InodeId root = cluster.GetRoot();
  const Operation make_directory = {.type = kMakeDirectory, .entry = {root, "directory"}};
  std::set<uint64_t> sent_images;
};

TEST_P(StraySwapTest, UnwritableDirectorySectorCostsNoIncarnation) {
  const Operation& opener = CreateFile(cluster, 0, {root, "file"}, 1);
  BreakBucket();
  for (size_t count = 0; count < 2 * Journal::kMaxUncommittedCount; ++count) {
    ASSERT_EQ(cluster.Run(0, make_directory).error, EIO);
    ASSERT_EQ(cluster.Run(0, {.type = kWrite, .opener = &opener, .size = 1}).error, 0);
    ASSERT_EQ(cluster.Run(0, {.type = kSync, .opener = &opener}).incarnation, opener.incarnation);
  }
  // The held intent lands now, after later transactions have committed.
  cluster.Heal();
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  EXPECT_EQ(cluster.Run(1, {.type = kLookup, .entry = make_directory.entry}).error, ENOENT);
  EXPECT_EQ(cluster.Run(0, make_directory).error, 0);
  ASSERT_OK(RunFinalCheck(cluster));
}

INSTANTIATE_TEST_SUITE_P(Fencing, StraySwapTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
