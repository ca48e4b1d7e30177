// Interleavings that random seeds reach rarely or never. Each fails without one of the rules in
// safety_rules.toml.
#include <sys/stat.h>

#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;
using namespace std::chrono_literals;

class SafetyRuleTest : public FencingModeTest {
 protected:
  void SetUp() override { ASSERT_OK(cluster.MountAll()); }
  void TearDown() override {
    if (!HasFailure()) {
      ASSERT_OK(RunFinalCheck(cluster));
    }
  }

  // Applies `plan` to the next command of the node with this kind and a sector in the range.
  void PlanCommand(size_t node_index, Command::Kind kind, SectorNumber first_sector,
                   SectorNumber last_sector, const CommandPlan& plan) {
    cluster.RecordFault(lease_period);
    ++planned_count_;
    cluster.GetHooks().intercept_command =
        [=, this, previous = cluster.GetHooks().intercept_command, is_used = false](
            const LunCommand& command, CommandPlan& actual) mutable {
          if (previous) {
            previous(command, actual);
          }
          if (command.process == cluster.GetNode(node_index).process && command.kind == kind &&
              command.sector >= first_sector && command.sector <= last_sector &&
              !std::exchange(is_used, true)) {
            actual = plan;
            --planned_count_;
          }
        };
  }

  // Returns once the operation has sent the commands that have a plan.
  std::shared_ptr<std::optional<const Operation*>> Start(size_t node_index, Operation request) {
    auto result = world.Start(*cluster.GetNode(node_index).process,
                              cluster.Execute(node_index, std::move(request)));
    world.RunFor(100ms);
    EXPECT_EQ(planned_count_, 0);
    EXPECT_FALSE(result->has_value());
    return result;
  }

  // Node 1 looks up a name and finds an intent of node 0, whose reply has been lost. Node 2 aborts
  // and overwrites the intent, and node 0 forgets it, before node 1 has resolved it.
  void LookUpPrunedIntent(bool caches_journal) {
    const EntryName entry = {root, "a"};
    const SectorNumber leaf_sector = root.GetAddress(kRootBucketIndex).sector;
    const Superblock& superblock = cluster.GetSuperblock();
    PlanCommand(0, Command::Kind::kCompareAndWrite, leaf_sector, leaf_sector,
                {.reply_delay = 1s, .is_reply_lost = true});
    const auto loser = Start(0, {.type = kMakeDirectory, .entry = entry});
    if (caches_journal) {
      PlanCommand(1, Command::Kind::kRead, leaf_sector, leaf_sector, {.reply_delay = 5s});
    } else {
      PlanCommand(1, Command::Kind::kRead, superblock.GetJournalTableSector(),
                  superblock.GetJournalTableEnd() - 1, {.request_delay = 5s});
    }
    const auto lookup = Start(1, {.type = kLookup, .entry = entry});
    const InodeId winner = MakeDirectory(cluster, 2, entry);
    world.RunFor(2s);
    ASSERT_EQ(loser->value()->error, EEXIST);
    ASSERT_EQ(cluster.Run(0, {.type = kChangeOwner, .inode = winner}).error, 0);
    if (caches_journal) {
      ASSERT_EQ(cluster.Run(1, {.type = kGetAttributes, .inode = winner}).error, 0);
    }
    world.RunFor(5s);
    EXPECT_THAT(lookup->value()->attributes.id, testing::AnyOf(InodeId(), winner));
  }

  SimulatedCluster cluster{1, GetOptions(3)};
  World& world = cluster.GetWorld();
  const InodeId root = cluster.GetRoot();
  const Duration lease_period = cluster.GetLeasePeriod();

 private:
  size_t planned_count_ = 0;
};

TEST_P(SafetyRuleTest, JournalReadAfterAForgottenIntentDoesNotCommitIt) {
  LookUpPrunedIntent(false);
}

TEST_P(SafetyRuleTest, JournalCachedDuringTheReadOfAForgottenIntentDoesNotCommitIt) {
  LookUpPrunedIntent(true);
}

TEST_P(SafetyRuleTest, DrainOnAnotherMachineDoesNotReleaseThePool) {
  SimulatedNode& node = cluster.GetNode(0);
  cluster.PauseNode(0);
  SimulatedProcess& process = world.StartProcess(world.AddMachine());
  SimulatedDevice device(cluster.GetLun(), process, "another-initiator");
  Filesystem filesystem(process, device, process, node.name);
  EXPECT_THAT(world.Run(process, filesystem.Mount()), Succeeds());
  EXPECT_THAT(world.Run(process, filesystem.Unmount()), Succeeds());
  process.Crash();
  const bool has_reservations = GetParam();
  EXPECT_EQ(cluster.CheckVolumeCopy().value().quarantined_block_count == 0, has_reservations);
}

TEST_P(SafetyRuleTest, OrphanWaitsForANodeThatHasNotReportedItsOpen) {
  const InodeId file = CloseFile(cluster, CreateFile(cluster, 0, {root, "a"}, 9000));
  const Operation& opener = cluster.Run(1, {.type = kOpen, .inode = file, .flags = O_RDONLY});
  cluster.PauseNode(1);
  ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = {root, "a"}}).error, 0);
  world.RunFor(lease_period / 2);
  // A freed file can still be readable.
  EXPECT_FALSE(cluster.IsReclaimed(file));
  cluster.ResumeNode(1);
  EXPECT_EQ(
      cluster.Run(1, {.type = kRead, .opener = &opener, .offset = 0, .size = 9000}).data.size(),
      9000);
}

TEST_P(SafetyRuleTest, ChangeAfterAStatAdvancesTheDirectoryTime) {
  std::set<int64_t> times;
  for (size_t count = 1; count <= 5; ++count) {
    MakeDirectory(cluster, 0, {root, std::to_string(count)});
    times.insert(
        cluster.Run(1, {.type = kGetAttributes, .inode = root}).attributes.modification_time);
    EXPECT_EQ(times.size(), count);
  }
}

TEST_P(SafetyRuleTest, CachedParentDoesNotGrantARevokedPermission) {
  const InodeId directory = MakeDirectory(cluster, 0, {root, "x"});
  const auto set_mode = [&](uint32_t mode) {
    SimulatedNode& node = cluster.GetNode(0);
    return world.Run(*node.process, node.filesystem->SetAttributes({}, directory, {.mode = mode}));
  };
  ASSERT_OK(set_mode(0777));
  MakeDirectory(cluster, 1, {directory, "a"});
  ASSERT_OK(set_mode(0755));
  SimulatedNode& node = cluster.GetNode(1);
  EXPECT_TRUE(HasErrorCode(
      world.Run(*node.process, node.filesystem->MakeNode({.uid = 1000, .gid = 1000},
                                                         {directory, "b"}, S_IFDIR | 0755)),
      EACCES));
}

// The two moves change no record in common.
TEST_P(SafetyRuleTest, CrossingMovesFromDifferentParentsFormNoCycle) {
  const EntryName left = {MakeDirectory(cluster, 2, {root, "x"}), "left"};
  const EntryName right = {MakeDirectory(cluster, 2, {root, "y"}), "right"};
  const InodeId left_id = MakeDirectory(cluster, 2, left);
  const InodeId right_id = MakeDirectory(cluster, 2, right);
  const SectorNumber sector = left_id.GetAddress().sector;
  PlanCommand(0, Command::Kind::kCompareAndWrite, sector, sector, {.request_delay = 1s});
  const auto first = Start(0, {.type = kRename, .entry = left, .target = {right_id, "moved"}});
  const auto second = world.Start(
      *cluster.GetNode(1).process,
      cluster.Execute(1, {.type = kRename, .entry = right, .target = {left_id, "moved"}}));
  world.RunFor(2s);
  EXPECT_THAT((std::array{first->value()->error, second->value()->error}),
              testing::UnorderedElementsAre(0, EINVAL));
}

TEST_P(SafetyRuleTest, HolderOfAVoidLockDoesNotAnswerFromMemory) {
  const Operation& holder = CreateFile(cluster, 0, {root, "a"}, 100);
  cluster.PauseNode(0);
  const Operation& peer = cluster.Run(1, {.type = kOpen, .inode = holder.inode, .flags = O_RDWR});
  ASSERT_EQ(cluster.Run(1, {.type = kWrite, .opener = &peer, .offset = 0, .size = 200}).error, 0);
  // The read runs first, and the heartbeat is too late to reveal the takeover.
  const auto read =
      world.Start(*cluster.GetNode(0).process,
                  cluster.Execute(0, {.type = kRead, .opener = &holder, .offset = 0, .size = 200}));
  PlanCommand(0, Command::Kind::kCompareAndWrite, SectorNumber(0), SectorNumber(UINT64_MAX),
              {.request_delay = 1s});
  cluster.ResumeNode(0);
  world.RunFor(lease_period);
  EXPECT_EQ(read->value()->error, EIO);
}

TEST_P(SafetyRuleTest, RenamedFileSurvivesACrash) {
  const Operation& opener = CreateFile(cluster, 0, {root, "temporary"}, 9000);
  ASSERT_EQ(
      cluster.Run(0, {.type = kRename, .entry = {root, "temporary"}, .target = {root, "final"}})
          .error,
      0);
  cluster.CrashNode(0);
  EXPECT_EQ(cluster.Run(1, {.type = kGetAttributes, .inode = opener.inode}).attributes.size, 9000);
}

TEST_P(SafetyRuleTest, RestartedHostDrainsBeforeItFreesItsPool) {
  const Operation& opener = CreateFile(cluster, 0, {root, "unsynced"}, 100'000);
  PlanCommand(0, Command::Kind::kWrite, SectorNumber(0), SectorNumber(UINT64_MAX),
              {.is_held = true});
  Start(0, {.type = kSync, .opener = &opener});
  cluster.CrashNode(0);
  ASSERT_OK(cluster.MountAll());
  world.Run(*cluster.GetNode(0).process, cluster.Unmount(0));
  cluster.GetLun().ReleaseHeldCommands();
  world.RunFor(1s);
  ASSERT_OK(cluster.GetStatus());
}

INSTANTIATE_TEST_SUITE_P(Fencing, SafetyRuleTest, testing::Bool(), GetFencingModeName);

using LateRecovererTest = testing::TestWithParam<uint64_t>;

// Only with reservations do peers free a pool. A second release does harm only if every block of a
// pool record has been reused, which depends on the seed.
TEST_P(LateRecovererTest, DoesNotFreeAPoolAgainAfterItsBlocksWereReused) {
  SimulatedCluster cluster(
      GetParam(), {.node_count = 3, .lun = {.has_reservations = true, .command_timeout = 120s}});
  World& world = cluster.GetWorld();
  const Duration lease_period = cluster.GetLeasePeriod();
  ASSERT_OK(cluster.MountAll());
  cluster.CrashNode(0);
  cluster.RecordFault(5 * lease_period);
  std::optional<size_t> late_index;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    const Superblock& superblock = cluster.GetSuperblock();
    for (SlotIndex slot(0); slot < SlotIndex(superblock.slot_count) && !late_index; ++slot) {
      if (cluster.GetTakeoverCount() > 0 && command.kind == Command::Kind::kRead &&
          command.sector == superblock.GetPoolAddress(slot, 0).sector) {
        plan.reply_delay = 3 * lease_period;
        late_index = cluster.GetNodeIndex(*command.process);
      }
    }
  };
  ASSERT_OK(
      cluster.WaitUntil([&] { return late_index.has_value(); }, lease_period, "the recovery"));
  world.RunFor(lease_period / 2);

  const size_t other_index = *late_index == 1 ? 2 : 1;
  const Operation& filler = CreateFile(cluster, other_index, {cluster.GetRoot(), "filler"}, 0);
  while (cluster.Run(other_index, {.type = kWrite, .opener = &filler, .size = kMaxTransferSize})
             .error == 0) {
  }
  CloseFile(cluster, filler);
  world.RunFor(3 * lease_period);
  ASSERT_OK(cluster.CheckVolumeCopy(true));
}

INSTANTIATE_TEST_SUITE_P(, LateRecovererTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace diskbound
