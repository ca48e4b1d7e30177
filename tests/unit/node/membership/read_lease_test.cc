// SimulatedCluster reports a violation if a journal is closed during its owner's read lease.
#include "tools/eviction/eviction.h"
#include "unit/node/session/slot_support.h"

namespace diskbound {
namespace {

class ReadLeaseTest : public FencingModeTest {
 protected:
  static SimulatedClusterOptions GetLeaseOptions() {
    SimulatedClusterOptions options = GetOptions(2);
    options.uses_read_leases = true;
    return options;
  }

  void SetUp() override {
    ASSERT_OK(cluster_.MountAll());
    slot_address_ = Superblock::GetSlotAddress(FindSlotIndex(cluster_, 0));
    world_.RunFor(interval_);
    ASSERT_TRUE(HasLease());
  }
  void TearDown() override {
    tool_.Crash();
    EXPECT_THAT(cluster_.GetStatus(), Succeeds());
  }

  bool HasLease() { return cluster_.GetNode(0).filesystem->GetReadLeaseHolder().has_value(); }
  [[nodiscard]] bool IsJournalClosed(Incarnation incarnation) const {
    return view_.ReadRecord<Journal>(cluster_.GetSuperblock().GetJournalAddress(incarnation))
        ->is_closed;
  }
  Incarnation GetLeaseHolder() {
    return cluster_.GetNode(0).filesystem->GetReadLeaseHolder().value();
  }
  Duration MeasureTimeUntilClosed(Incarnation incarnation) {
    const Instant start = world_.Now();
    EXPECT_TRUE(world_.RunUntil([&] { return IsJournalClosed(incarnation); }, 40 * interval_));
    return world_.Now() - start;
  }

  SimulatedCluster cluster_{1, GetLeaseOptions()};
  World& world_ = cluster_.GetWorld();
  const VolumeView view_{cluster_.GetLun().GetStore(), cluster_.GetSuperblock()};
  const Duration interval_ = cluster_.GetSuperblock().GetHeartbeatInterval();
  SimulatedProcess& tool_ = world_.StartProcess(world_.AddMachine());
  SimulatedDevice tool_device_{cluster_.GetLun(), tool_, "operator"};
  RecordAddress slot_address_;
};

TEST_P(ReadLeaseTest, HeartbeatsExtendTheLeaseWithoutGap) {
  EXPECT_FALSE(world_.RunUntil([&] { return !HasLease(); }, 20 * interval_));
}

TEST_P(ReadLeaseTest, EvictionWaitsForTheLeaseOfAPausedNode) {
  const Incarnation holder = GetLeaseHolder();
  cluster_.PauseNode(0);
  cluster_.RecordFault(cluster_.GetLeasePeriod());
  ASSERT_OK(world_.Run(tool_, EvictNode(tool_, tool_device_, cluster_.GetNode(0).name)));
  EXPECT_TRUE(IsJournalClosed(holder));
  EXPECT_FALSE(HasLease());
}

// A clone has the machine id of the original, and another boot id.
TEST_P(ReadLeaseTest, JoinOfAClonedHostWaitsForTheLease) {
  const Incarnation holder = GetLeaseHolder();
  const Sector image = cluster_.GetLun().GetStore().ReadSector(slot_address_.sector);
  ASSERT_TRUE(world_.RunUntil(
      [&] { return cluster_.GetLun().GetStore().ReadSector(slot_address_.sector) != image; },
      2 * interval_));
  world_.RunFor(interval_ / 100);
  cluster_.PauseNode(0);
  cluster_.RecordFault(cluster_.GetLeasePeriod());
  SimulatedMachine& clone = world_.AddMachine();
  clone.machine_id = cluster_.GetNode(0).machine->machine_id;
  clone.boot_id = cluster_.GetNode(0).machine->boot_id + 1;
  SimulatedProcess& process = world_.StartProcess(clone);
  SimulatedDevice device(cluster_.GetLun(), process, "clone");
  Filesystem filesystem(process, device, process, cluster_.GetNode(0).name);
  world_.Start(process, filesystem.Mount());
  EXPECT_LT(MeasureTimeUntilClosed(holder), 10 * interval_);
  EXPECT_FALSE(HasLease());
  process.Crash();
}

TEST_P(ReadLeaseTest, TakeoverOfADeadNodeDoesNotWait) {
  const Incarnation holder = GetLeaseHolder();
  cluster_.CrashNode(0);
  EXPECT_LT(MeasureTimeUntilClosed(holder), 18 * interval_);
}

TEST_P(ReadLeaseTest, RestartWithoutRebootDoesNotWait) {
  const Incarnation holder = GetLeaseHolder();
  cluster_.CrashNode(0);
  cluster_.StartNode(0);
  EXPECT_LT(MeasureTimeUntilClosed(holder), interval_);
}

TEST_P(ReadLeaseTest, BackupHeartbeatsDoNotExtendTheLease) {
  cluster_.RecordFault(cluster_.GetLeasePeriod());
  cluster_.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.kind != Command::Kind::kRead && CoversRecord(command, slot_address_);
  };
  world_.RunFor(4 * interval_);
  EXPECT_FALSE(world_.RunUntil([&] { return HasLease(); }, 10 * interval_));
}

TEST_P(ReadLeaseTest, LateAnswerDoesNotExtendTheLease) {
  cluster_.RecordFault(cluster_.GetLeasePeriod());
  cluster_.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.kind != Command::Kind::kRead && CoversRecord(command, slot_address_)) {
      plan.reply_delay = interval_ * 9 / 2;
    }
  };
  world_.RunFor(4 * interval_);
  EXPECT_FALSE(world_.RunUntil([&] { return HasLease(); }, 15 * interval_));
}

// The victim's heartbeats keep succeeding, but its peer cannot read them.
TEST_P(ReadLeaseTest, TakeoverInTheBackupEndsTheLeaseFirst) {
  const Incarnation holder = GetLeaseHolder();
  cluster_.RecordFault(3 * cluster_.GetLeasePeriod());
  cluster_.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused =
        command.process == cluster_.GetNode(1).process && CoversRecord(command, slot_address_);
  };
  MeasureTimeUntilClosed(holder);
  EXPECT_NE(cluster_.GetNode(0).filesystem->GetReadLeaseHolder(), holder);
}

INSTANTIATE_TEST_SUITE_P(Fencing, ReadLeaseTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
