// A closed file is freed without a tombstone, and nothing changes or misreads it afterwards.
#include "node/file/open_files.h"
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;

class TombstoneRuleTest : public FencingModeTest {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.MountAll());
    const EntryName temporary = {entry.directory, entry.name + ".tmp"};
    // The node predicts the second rename, which therefore uses deferred intents.
    for (int count = 0; count < 2; ++count) {
      file = CloseFile(cluster, CreateFile(cluster, 0, temporary, kBlockSize));
      ASSERT_EQ(cluster.Run(0, {.type = kRename, .entry = temporary, .target = entry}).error, 0);
    }
  }

  const Operation& OpenOnPeer() {
    return cluster.Run(1, {.type = kOpen, .inode = file, .flags = O_RDWR});
  }
  void UnlinkFile() { ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = entry}).error, 0); }
  void WaitUntilReclaimed() {
    ASSERT_OK(cluster.WaitUntil([&] { return cluster.IsReclaimed(file); }, 2 * lease_period,
                                "the reclamation"));
  }
  void PausePeerUntilRecovered() {
    cluster.PauseNode(1);
    cluster.GetWorld().RunFor(lease_period * 3 / 2);
  }
  [[nodiscard]] bool HasTombstone() const {
    return view.ReadRecord<Tombstone>(file.GetAddress()).has_value();
  }
  void OverwriteData() {
    const BlockNumber block = view.ReadRecord<Inode>(file.GetAddress()).value().extents[0].block;
    cluster.GetLun().GetStore().FlipBit(GetFirstSector(block), 0);
  }
  int ReadOnPeer(const Operation& opener) {
    return cluster.Run(1, {.type = kRead, .opener = &opener, .offset = 0, .size = 1}).error;
  }
  int WriteOnPeer(const Operation& opener) {
    return cluster.Run(1, {.type = kWrite, .opener = &opener, .size = 1}).error;
  }

  SimulatedCluster cluster{1, GetOptions(2)};
  const Duration lease_period = cluster.GetLeasePeriod();
  const VolumeView view{cluster.GetLun().GetStore(), cluster.GetSuperblock()};
  const EntryName entry = {cluster.GetRoot(), "1.png"};
  InodeId file;
};

TEST_P(TombstoneRuleTest, PublishedFileIsFreedWithoutATombstone) {
  UnlinkFile();
  WaitUntilReclaimed();
  EXPECT_FALSE(HasTombstone());
  EXPECT_EQ(cluster.Run(1, {.type = kChangeOwner, .inode = file}).error, ESTALE);
  EXPECT_EQ(OpenOnPeer().error, ESTALE);
  ASSERT_OK(RunFinalCheck(cluster));
}

TEST_P(TombstoneRuleTest, IntentThatLandsAfterTheReleaseDoesNotCommit) {
  ASSERT_EQ(cluster.Run(1, {.type = kLookup, .entry = entry}).error, 0);
  UnlinkFile();
  // The first intent must expect the orphan's image.
  ASSERT_EQ(cluster.Run(1, {.type = kGetAttributes, .inode = file}).error, 0);
  bool is_delayed = false;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.kind == Command::Kind::kCompareAndWrite &&
        command.sector == file.GetAddress().sector && !std::exchange(is_delayed, true)) {
      plan.request_delay = cluster.GetLun().GetOptions().command_timeout * 9 / 10;
    }
  };
  cluster.RecordFault(lease_period);
  EXPECT_EQ(cluster.Run(1, {.type = kChangeOwner, .inode = file}).error, ESTALE);
  EXPECT_TRUE(is_delayed);
  EXPECT_TRUE(cluster.IsReclaimed(file));
  cluster.Heal();
  ASSERT_OK(RunFinalCheck(cluster));
}

TEST_P(TombstoneRuleTest, FileOfANodeInRecoveryGetsATombstone) {
  OpenOnPeer();
  UnlinkFile();
  const SectorNumber journal =
      cluster.GetSuperblock().GetJournalAddress(cluster.GetIncarnation(1)).sector;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_request_lost =
        command.kind == Command::Kind::kCompareAndWrite && command.sector == journal;
  };
  cluster.PauseNode(1);
  WaitUntilReclaimed();
  ASSERT_FALSE(view.ReadRecord<Journal>({journal}).value().is_closed);
  EXPECT_TRUE(HasTombstone());
  cluster.Heal();
  ASSERT_OK(RunFinalCheck(cluster));
}

TEST_P(TombstoneRuleTest, DamagedDataOfAnOpenOrphanGivesAnIoError) {
  const Operation& opener = OpenOnPeer();
  UnlinkFile();
  cluster.GetWorld().RunFor(lease_period);
  OverwriteData();
  EXPECT_EQ(ReadOnPeer(opener), EIO);
}

TEST_P(TombstoneRuleTest, ReusedBlocksAreNoDamageToANodeThatWasTakenOver) {
  const Operation& opener = OpenOnPeer();
  PausePeerUntilRecovered();
  UnlinkFile();
  WaitUntilReclaimed();
  ASSERT_FALSE(HasTombstone());
  OverwriteData();
  // Only the read can show the node that it has been taken over.
  bool is_resuming = true;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (is_resuming && command.priority == Priority::kHeartbeat) {
      plan.reply_delay = cluster.GetSuperblock().GetHeartbeatInterval();
    }
  };
  cluster.ResumeNode(1);
  EXPECT_EQ(ReadOnPeer(opener), ESTALE);
  is_resuming = false;
  EXPECT_EQ(WriteOnPeer(opener), ESTALE);
  EXPECT_EQ(OpenOnPeer().error, ESTALE);
  cluster.Heal();
  ASSERT_OK(RunFinalCheck(cluster));
}

TEST_P(TombstoneRuleTest, RejoinDefeatsTheReleaseOfAnOpenOrphan) {
  const Operation& opener = OpenOnPeer();
  PausePeerUntilRecovered();
  UnlinkFile();
  cluster.GetWorld().RunFor(2 * cluster.GetSuperblock().GetHeartbeatInterval());
  bool is_release_held = false;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    const OrphanQueue queue =
        view.ReadRecord<OrphanQueue>({command.sector}).value_or(OrphanQueue());
    plan.is_held = command.process == cluster.GetNode(0).process &&
                   command.kind == Command::Kind::kCompareAndWrite &&
                   std::ranges::count(queue.inodes, InodeBlock{file.block}) > 0;
    is_release_held |= plan.is_held;
  };
  ASSERT_OK(cluster.WaitUntil([&] { return is_release_held; }, lease_period, "the release"));
  cluster.ResumeNode(1);
  EXPECT_EQ(WriteOnPeer(opener), 0);
  cluster.Heal();
  EXPECT_EQ(cluster.Run(1, {.type = kSync, .opener = &opener}).error, 0);
  cluster.GetWorld().RunFor(lease_period);
  EXPECT_EQ(WriteOnPeer(opener), 0);
  ASSERT_OK(RunFinalCheck(cluster));
}

TEST_P(TombstoneRuleTest, LookupOfAnEarlierIncarnationProtectsNothing) {
  OpenFiles files(*cluster.GetNode(0).process);
  const uint64_t start_epoch = files.GetEpoch();
  files.EndProtection();
  files.RecordLookup(file, start_epoch);
  EXPECT_FALSE(files.IsProtected(file));
  files.RecordLookup(file, files.GetEpoch());
  EXPECT_TRUE(files.IsProtected(file));
}

INSTANTIATE_TEST_SUITE_P(Fencing, TombstoneRuleTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
