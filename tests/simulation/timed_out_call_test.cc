// What a call that has timed out leaves behind, and the timeout of a call with several steps.
#include "format/key_records.h"
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;

class TimedOutCallTest : public FencingModeTest {
 protected:
  explicit TimedOutCallTest(bool has_short_io_timeout = true)
      : cluster(1, GetSlowDeviceOptions(has_short_io_timeout)) {}

  static SimulatedClusterOptions GetSlowDeviceOptions(bool has_short_io_timeout) {
    SimulatedClusterOptions options = GetOptions(2);
    options.lun.command_timeout = 10 * options.format.lease_period;
    options.io_timeout =
        has_short_io_timeout ? options.format.lease_period / 5 : options.format.lease_period * 2;
    return options;
  }

  void SetUp() override {
    ASSERT_OK(cluster.MountAll());
    opener = &CreateFile(cluster, 0, entry, 0);
    cluster.RecordFault(10 * cluster.GetLeasePeriod());
  }
  void TearDown() override { ASSERT_OK(RunFinalCheck(cluster)); }

  const Operation& SetFlock(const Operation& owner, LockMode mode) {
    return cluster.Run(
        owner.node_index,
        {.type = kSetLock, .opener = &owner, .lock = {.kind = LockKind::kFlock, .mode = mode}});
  }

  SimulatedCluster cluster;
  const EntryName entry = {cluster.GetRoot(), "file"};
  const Operation* opener = nullptr;
  bool has_delayed_read = false;
};

TEST_P(TimedOutCallTest, FailedOpenDoesNotCountAsAHandleWithALostLock) {
  ASSERT_EQ(SetFlock(*opener, LockMode::kShared).error, 0);
  ASSERT_EQ(cluster.Run(1, {.type = kGetAttributes, .inode = opener->inode}).error, 0);
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.sector == opener->inode.GetAddress().sector &&
                   !std::exchange(has_delayed_read, true);
  };
  ASSERT_EQ(cluster.Run(0, {.type = kOpen, .inode = opener->inode}).error, ETIMEDOUT);
  cluster.PauseNode(0);
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  cluster.ResumeNode(0);
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  const Operation rename = {.type = kRename, .entry = entry, .target = {cluster.GetRoot(), "new"}};
  EXPECT_EQ(cluster.Run(0, rename).error, EIO);
  cluster.Release(*opener);
  EXPECT_EQ(cluster.Run(0, rename).error, 0);
}

// A short io_timeout would end the call during its delayed read.
class DelayedCallTest : public TimedOutCallTest {
 protected:
  DelayedCallTest() : TimedOutCallTest(/*has_short_io_timeout=*/false) {}
};

TEST_P(DelayedCallTest, RefusedFlockConversionHasOneTimeout) {
  const Operation& peer = cluster.Run(1, {.type = kOpen, .inode = opener->inode, .flags = O_RDWR});
  ASSERT_EQ(SetFlock(*opener, LockMode::kShared).error, 0);
  ASSERT_EQ(SetFlock(peer, LockMode::kShared).error, 0);
  cluster.GetWorld().RunFor(2 * cluster.GetLeasePeriod());
  // The conflict shows just before the timeout, and the removal of the shared lock stalls.
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.sector == opener->inode.GetAddress().sector) {
      plan.is_held = command.kind == Command::Kind::kCompareAndWrite;
      if (!std::exchange(has_delayed_read, true)) {
        plan.reply_delay = cluster.GetLeasePeriod() * 9 / 5;
      }
    }
  };
  const Operation& conversion = SetFlock(*opener, LockMode::kExclusive);
  EXPECT_EQ(conversion.error_kind, ErrorKind::kLockHeld);
  EXPECT_LT(conversion.return_time - conversion.invocation_time, cluster.GetLeasePeriod() * 9 / 4);
  cluster.Heal();
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod() / 10);
  EXPECT_EQ(SetFlock(peer, LockMode::kExclusive).error, 0);
}

// An unreadable key list matches every key, so the write commits as if a peer had the file open.
TEST_P(TimedOutCallTest, ExtendingWriteCommitsBesideAnUnreadableKeyList) {
  const Operation write = {.type = kWrite, .opener = opener, .size = 1};
  ASSERT_EQ(cluster.Run(0, write).error, 0);
  ASSERT_EQ(cluster.Run(0, {.type = kSync, .opener = opener}).error, 0);
  const Superblock& superblock = cluster.GetSuperblock();
  std::set<SectorNumber> key_sectors;
  for (const SlotIndex slot : superblock.GetSlotIndexes()) {
    key_sectors.insert(superblock.GetKeyAddress(Key{opener->inode}.GetRow(), slot).sector);
  }
  bool has_written_data = false;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.kind == Command::Kind::kRead && key_sectors.contains(command.sector);
    has_written_data |= command.kind == Command::Kind::kWrite && command.data.size() >= kBlockSize;
    if (command.kind == Command::Kind::kCompareAndWrite &&
        command.sector == superblock.GetJournalAddress(cluster.GetIncarnation(0)).sector &&
        std::exchange(has_written_data, false)) {
      cluster.GetLun().Stall(cluster.GetLeasePeriod());
    }
  };
  EXPECT_EQ(cluster.Run(0, write).error_kind, ErrorKind::kUnknownOutcome);
  cluster.Heal();
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  EXPECT_EQ(cluster.Run(1, {.type = kGetAttributes, .inode = opener->inode}).attributes.size, 2);
}

INSTANTIATE_TEST_SUITE_P(Fencing, DelayedCallTest, testing::Bool(), GetFencingModeName);
INSTANTIATE_TEST_SUITE_P(Fencing, TimedOutCallTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
