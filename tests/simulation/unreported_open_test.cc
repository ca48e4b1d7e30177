// Under space pressure, reclamation continues beside a paused node, and spares every file that the
// node has open.
#include "format/key_records.h"
#include "unit/node/session/slot_support.h"

namespace diskbound {
namespace {

using enum OperationType;

// Node 0 has filled the volume, and node 1 pauses.
class UnreportedOpenTest : public FencingModeTest {
 protected:
  static SimulatedClusterOptions GetFullVolumeOptions() {
    SimulatedClusterOptions options = GetOptions(2);
    options.format.group_count = 2;
    return options;
  }

  void SetUp() override {
    ASSERT_OK(cluster.MountAll());
    closed_file = CloseFile(cluster, CreateFile(cluster, 1, closed_entry, 1));
    CloseFile(cluster, CreateFile(cluster, 0, {root, "slack"}, kMaxTransferSize / 4));
    filler = &CreateFile(cluster, 0, {root, "filler"}, 0);
    while (cluster.Run(0, {.type = kWrite, .opener = filler, .size = kMaxTransferSize / 4}).error ==
           0) {
    }
    ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = {root, "slack"}}).error, 0);
    world.RunFor(cluster.GetLeasePeriod());
  }
  void TearDown() override {
    if (!HasFailure()) {
      EXPECT_EQ(cluster.GetTakeoverCount(), 0);
      ASSERT_OK(RunFinalCheck(cluster));
    }
  }

  // Unlinks both files on node 0, which then waits for space for half a lease period.
  void UnlinkUnderPressure() {
    ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = entry}).error, 0);
    ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = closed_entry}).error, 0);
    append = world.Start(
        *cluster.GetNode(0).process,
        cluster.Execute(0, {.type = kWrite, .opener = filler, .size = kMaxTransferSize}));
    world.RunFor(cluster.GetLeasePeriod() / 2);
  }

  void ExpectUsableHandle(const Operation& opener) {
    cluster.Heal();
    ASSERT_OK(cluster.WaitUntil([&] { return append->has_value(); }, cluster.GetLeasePeriod(),
                                "the append"));
    world.RunFor(cluster.GetLeasePeriod());
    EXPECT_EQ(cluster.Run(1, {.type = kSync, .opener = &opener}).error, 0);
    EXPECT_FALSE(cluster.IsReclaimed(opener.inode));
  }

  void ExpectOnlyClosedFileReclaimed(const Operation& opener) {
    ASSERT_EQ(opener.error, 0);
    cluster.PauseNode(1);
    UnlinkUnderPressure();
    EXPECT_TRUE(cluster.IsReclaimed(closed_file));
    ExpectUsableHandle(opener);
  }

  const Operation& OpenFileOfPeer(int flags) {
    const InodeId id = CloseFile(cluster, CreateFile(cluster, 0, entry, 1));
    return cluster.Run(1, {.type = kOpen, .inode = id, .flags = flags});
  }

  void RefuseSector(RecordAddress address) {
    cluster.GetHooks().intercept_command = [=](const LunCommand& command, CommandPlan& plan) {
      plan.is_refused = CoversRecord(command, address);
    };
  }

  SimulatedCluster cluster{1, GetFullVolumeOptions()};
  World& world = cluster.GetWorld();
  const Superblock& superblock = cluster.GetSuperblock();
  const VolumeView view{cluster.GetLun().GetStore(), superblock};
  const InodeId root = cluster.GetRoot();
  const EntryName entry = {root, "open"};
  const EntryName closed_entry = {root, "closed"};
  InodeId closed_file;
  const Operation* filler = nullptr;
  std::shared_ptr<std::optional<const Operation*>> append;
};

TEST_P(UnreportedOpenTest, KeepsAFileThatIsOpenForReading) {
  ExpectOnlyClosedFileReclaimed(OpenFileOfPeer(O_RDONLY));
}

TEST_P(UnreportedOpenTest, KeepsAFileThatIsOpenOnlyForWriting) {
  ExpectOnlyClosedFileReclaimed(OpenFileOfPeer(O_WRONLY));
}

TEST_P(UnreportedOpenTest, KeepsAFileThatTheNodeHasJustCreated) {
  ExpectOnlyClosedFileReclaimed(
      cluster.Run(1, {.type = kCreate, .entry = entry, .flags = O_WRONLY}));
}

TEST_P(UnreportedOpenTest, KeepsAFileThatTheNodeHasJustCreatedAndSynced) {
  const Operation& opener = cluster.Run(1, {.type = kCreate, .entry = entry, .flags = O_WRONLY});
  // Releases the write lock with which the file was created.
  ASSERT_EQ(cluster.Run(1, {.type = kSync, .opener = &opener}).error, 0);
  ExpectOnlyClosedFileReclaimed(opener);
}

TEST_P(UnreportedOpenTest, KeepsAFileWhoseKeyIsUnreadable) {
  const Operation& opener = OpenFileOfPeer(O_WRONLY);
  cluster.PauseNode(1);
  RefuseSector(superblock.GetKeyAddress(Key{opener.inode}.GetRow(), FindSlotIndex(cluster, 1)));
  UnlinkUnderPressure();
  ExpectUsableHandle(opener);
}

TEST_P(UnreportedOpenTest, KeepsAFileWhoseKeyIsUnlisted) {
  const InodeId id = CloseFile(cluster, CreateFile(cluster, 0, entry, 1));
  RefuseSector(superblock.GetKeyAddress(Key{id}.GetRow(), FindSlotIndex(cluster, 1)));
  const Operation open = {.type = kOpen, .inode = id, .flags = O_RDONLY};
  cluster.Release(cluster.Run(1, open));
  cluster.Heal();
  world.RunFor(cluster.GetLeasePeriod());
  const Operation& opener = cluster.Run(1, open);
  cluster.PauseNode(1);
  UnlinkUnderPressure();
  ExpectUsableHandle(opener);
}

TEST_P(UnreportedOpenTest, KeepsAFileOfANodeThatPinsInsteadOfListing) {
  RefuseSector(superblock.GetOpenListAddress(FindSlotIndex(cluster, 1), 0));
  for (size_t index = 0; index < Slot::kMaxOpenInodeCount; ++index) {
    CreateFile(cluster, 1, {root, std::to_string(index)}, 0);
  }
  const Operation& opener = cluster.Run(1, {.type = kCreate, .entry = entry, .flags = O_WRONLY});
  world.RunFor(cluster.GetLeasePeriod());
  cluster.PauseNode(1);
  UnlinkUnderPressure();
  ExpectUsableHandle(opener);
}

TEST_P(UnreportedOpenTest, KeepsAFileThatIsOpenedAfterTheReclaimerHasReadTheKeys) {
  const InodeId id = CloseFile(cluster, CreateFile(cluster, 0, entry, 1));
  ASSERT_EQ(cluster.Run(1, {.type = kLookup, .entry = entry}).error, 0);
  cluster.PauseNode(1);
  bool has_held_intent = false;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.process == cluster.GetNode(0).process &&
                   command.kind == Command::Kind::kCompareAndWrite &&
                   CoversRecord(command, id.GetAddress()) &&
                   view.ReadRecord<Inode>(id.GetAddress()).value().link_count == 0;
    has_held_intent |= plan.is_held;
  };
  UnlinkUnderPressure();
  ASSERT_TRUE(has_held_intent);
  cluster.ResumeNode(1);
  const Operation& opener = cluster.Run(1, {.type = kOpen, .inode = id});
  ASSERT_EQ(opener.error, 0);
  ExpectUsableHandle(opener);
}

INSTANTIATE_TEST_SUITE_P(Fencing, UnreportedOpenTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
