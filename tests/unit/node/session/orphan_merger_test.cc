// Nodes take turns to free the small orphans of all queues, but never one that is open.
#include "format/space_records.h"
#include "node/api/projects.h"
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;

class OrphanMergerTest : public FencingModeTest {
 protected:
  // With so many deleting nodes, an owner waits for a merge for longer than a turn.
  static constexpr size_t kNodeCount = 16;

  static SimulatedClusterOptions GetMergeOptions() {
    SimulatedClusterOptions options = GetOptions(kNodeCount);
    options.format.orphan_record_count = 8;
    options.format.group_count = 512;
    return options;
  }

  void SetUp() override { ASSERT_OK(cluster.MountAll()); }
  void TearDown() override {
    cluster.Heal();
    EXPECT_THAT(RunFinalCheck(cluster), Succeeds());
  }

  // Node 0 creates all files, so that they share groups.
  std::pair<EntryName, InodeId> CreateClosedFile() {
    const EntryName entry = {cluster.GetRoot(), std::to_string(++file_count)};
    return {entry, CloseFile(cluster, CreateFile(cluster, 0, entry, 1))};
  }
  void Unlink(size_t node_index, const EntryName& entry) {
    ASSERT_EQ(cluster.Run(node_index, {.type = kUnlink, .entry = entry}).error, 0);
  }
  // Returns the orphans by node index.
  std::vector<InodeId> UnlinkOneFilePerNode() {
    std::vector<InodeId> orphans;
    for (size_t index = 0; index < kNodeCount; ++index) {
      const auto [entry, id] = CreateClosedFile();
      Unlink(index, entry);
      orphans.push_back(id);
    }
    return orphans;
  }
  const Operation& CreateOpenOrphan(size_t opener_index, size_t owner_index) {
    const auto [entry, id] = CreateClosedFile();
    const Operation& opener =
        cluster.Run(opener_index, {.type = kOpen, .inode = id, .flags = O_RDONLY});
    Unlink(owner_index, entry);
    return opener;
  }
  [[nodiscard]] size_t CountReclaimed(const std::vector<InodeId>& orphans) const {
    return std::ranges::count_if(orphans, [&](InodeId id) { return cluster.IsReclaimed(id); });
  }
  // Returns the body of the intent that `command` stores, or an empty one.
  [[nodiscard]] Bytes GetIntentBody(const LunCommand& command) const {
    if (command.kind != Command::Kind::kCompareAndWrite) {
      return {};
    }
    const RecordImage image = view.CreateViewAfterWrite(command.sector, command.data)
                                  .ReadImage(command.sector)
                                  .value_or(RecordImage());
    return image.previous_body ? image.body : Bytes();
  }
  // Whether `command` is an intent on the queue of another node than its sender.
  [[nodiscard]] bool IsMergeIntent(const LunCommand& command) const {
    if (!HasType<OrphanQueue>(GetIntentBody(command))) {
      return false;
    }
    const Incarnation sender = cluster.GetIncarnation(cluster.GetNodeIndex(*command.process));
    return std::ranges::any_of(superblock.GetSlotIndexes(), [&](SlotIndex slot) {
      const SectorNumber first = superblock.GetOrphanQueueAddress(slot, 0).sector;
      return command.sector >= first && command.sector < first + superblock.orphan_record_count &&
             view.ReadRecord<Slot>(Superblock::GetSlotAddress(slot))->incarnation != sender;
    });
  }

  SimulatedCluster cluster{1, GetMergeOptions()};
  World& world = cluster.GetWorld();
  const Superblock& superblock = cluster.GetSuperblock();
  const Duration lease_period = cluster.GetLeasePeriod();
  const VolumeView view{cluster.GetLun().GetStore(), superblock};
  size_t file_count = 0;
};

TEST_P(OrphanMergerTest, FilesThatAllNodesDeleteShareTheIntentOnTheirGroup) {
  std::vector<InodeId> orphans;
  for (int round = 0; round < 3; ++round) {
    std::ranges::copy(UnlinkOneFilePerNode(), std::back_inserter(orphans));
  }
  size_t group_intent_count = 0;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& /*plan*/) {
    group_intent_count += HasType<Group>(GetIntentBody(command)) ? 1 : 0;
  };
  world.RunFor(lease_period);
  EXPECT_EQ(CountReclaimed(orphans), orphans.size());
  EXPECT_EQ(cluster.CheckVolumeCopy().value().orphan_inode_count, 0);
  EXPECT_LE(group_intent_count, 3);
}

TEST_P(OrphanMergerTest, FilesOfASnapshotStay) {
  std::vector<std::pair<EntryName, InodeId>> files(kNodeCount);
  std::ranges::generate(files, [&] { return CreateClosedFile(); });
  const auto& node = cluster.GetNode(0);
  ASSERT_OK(world.Run(*node.process,
                      Projects(*node.filesystem).CreateSnapshot({}, cluster.GetRoot(), {"s"})));
  // Each node also has a later orphan, so it awaits a merge.
  const std::vector<InodeId> later_orphans = UnlinkOneFilePerNode();
  std::vector<InodeId> covered_orphans(kNodeCount);
  for (size_t index = 0; index < kNodeCount; ++index) {
    Unlink(index, files[index].first);
    covered_orphans[index] = files[index].second;
  }
  world.RunFor(lease_period);
  EXPECT_EQ(CountReclaimed(later_orphans), later_orphans.size());
  EXPECT_EQ(CountReclaimed(covered_orphans), 0);
}

// OrphanChecker fails this test if a merge takes an open file.
TEST_P(OrphanMergerTest, FilesThatWereOpenedJustBeforeTheirUnlinkStay) {
  size_t merge_intent_count = 0;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    merge_intent_count += IsMergeIntent(command) ? 1 : 0;
    // The reports of the opener reach the LUN long after it has collected them.
    if (command.process == cluster.GetNode(1).process && command.priority == Priority::kHeartbeat &&
        command.kind == Command::Kind::kCompareAndWrite) {
      plan.request_delay = superblock.GetHeartbeatInterval() * 3 / 2;
    }
  };
  cluster.RecordFault(3 * lease_period);
  std::vector<InodeId> open_orphans;
  for (size_t round = 0; round < Slot::kMaxOpenInodeCount; ++round) {
    if (round % 10 == 0) {
      UnlinkOneFilePerNode();
    }
    open_orphans.push_back(CreateOpenOrphan(/*opener_index=*/1, round % 2 + 2).inode);
    world.RunFor(superblock.GetHeartbeatInterval());
  }
  world.RunFor(lease_period);
  EXPECT_GT(merge_intent_count, 0);
  EXPECT_EQ(CountReclaimed(open_orphans), 0);
}

TEST_P(OrphanMergerTest, NothingIsMergedWhileANodeInRecoveryHasAnOpenJournal) {
  const InodeId file = CreateOpenOrphan(/*opener_index=*/1, /*owner_index=*/2).inode;
  UnlinkOneFilePerNode();
  const SectorNumber journal = superblock.GetJournalAddress(cluster.GetIncarnation(1)).sector;
  world.RunFor(5 * superblock.GetHeartbeatInterval());
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_request_lost =
        command.kind == Command::Kind::kCompareAndWrite && command.sector == journal;
  };
  cluster.PauseNode(1);
  ASSERT_OK(cluster.WaitUntil([&] { return cluster.IsReclaimed(file); }, 4 * lease_period,
                              "the owner frees the file"));
  EXPECT_TRUE(view.ReadRecord<Tombstone>(file.GetAddress()));
}

TEST_P(OrphanMergerTest, RecordThatRefusesWritesStopsNoOtherRecord) {
  const std::vector<InodeId> orphans = UnlinkOneFilePerNode();
  std::optional<SectorNumber> refused_sector;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (!refused_sector && IsMergeIntent(command)) {
      refused_sector = command.sector;
    }
    plan.is_refused = command.sector == refused_sector && command.kind != Command::Kind::kRead;
  };
  // The owners wait for longer than this.
  world.RunFor(lease_period * 5 / 4);
  EXPECT_EQ(CountReclaimed(orphans), orphans.size() - 1);
}

TEST_P(OrphanMergerTest, FilesAreFreedOnceIfTheMergerCrashesAmongItsIntents) {
  const std::vector<InodeId> orphans = UnlinkOneFilePerNode();
  std::vector<size_t> senders;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& /*plan*/) {
    if (IsMergeIntent(command)) {
      senders.push_back(cluster.GetNodeIndex(*command.process));
    }
  };
  ASSERT_OK(
      cluster.WaitUntil([&] { return senders.size() >= kNodeCount / 2; }, lease_period, "a merge"));
  cluster.CrashNode(senders.back());
  ASSERT_EQ(CountReclaimed(orphans), 0);
  world.RunFor(3 * lease_period);
  EXPECT_EQ(CountReclaimed(orphans), orphans.size());
}

INSTANTIATE_TEST_SUITE_P(Fencing, OrphanMergerTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
