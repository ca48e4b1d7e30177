// Cases that random seeds with refused commands have found.
#include "format/slot_area.h"
#include "node/api/projects.h"
#include "support/scenario_support.h"
#include "testing/simulator/history_checker.h"
#include "unit/node/session/slot_support.h"

namespace diskbound {
namespace {

using enum OperationType;

class RefusedSectorTest : public FencingModeTest {
 protected:
  void SetUp() override { ASSERT_OK(cluster.MountAll()); }
  void TearDown() override { ASSERT_OK(RunFinalCheck(cluster)); }

  SimulatedCluster cluster{1, GetOptions(2)};
  const EntryName entry = {cluster.GetRoot(), "file"};
};

// Closes `writer` while the LUN refuses its commit with `status`. Only a full pool keeps the
// writes.
void FailClose(SimulatedCluster& cluster, const Operation& writer, IoStatus status) {
  const bool is_pool_full = status == IoStatus::kNoSpace;
  ASSERT_EQ(cluster.Run(0, {.type = kFlush, .opener = &writer}).error, is_pool_full ? ENOSPC : EIO);
  if (is_pool_full) {
    cluster.Release(writer);
    cluster.GetWorld().RunFor(cluster.GetLeasePeriod() / 2);
    ASSERT_EQ(cluster.GetNode(0).filesystem->GetLossCount(), 0);
  }
}

void ExpectReportByNewHandle(SimulatedCluster& cluster, const EntryName& entry, IoStatus status) {
  const Operation& writer = CreateFile(cluster, 0, entry, 5000);
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.kind != Command::Kind::kRead &&
                      GetContainingBlock(command.sector) == writer.inode.block;
    plan.refusal_status = status;
  };
  cluster.RecordFault(cluster.GetLeasePeriod());
  ASSERT_NO_FATAL_FAILURE(FailClose(cluster, writer, status));
  const Operation& reader = cluster.Run(0, {.type = kOpen, .inode = writer.inode});
  cluster.Heal();
  const bool is_lost = status != IoStatus::kNoSpace;
  EXPECT_EQ(cluster.Run(0, {.type = kSync, .opener = &reader}).error, is_lost ? EIO : 0);
  EXPECT_EQ(cluster.Run(0, {.type = kSync, .opener = &reader}).error, 0);
  EXPECT_EQ(cluster.Run(1, {.type = kGetAttributes, .inode = writer.inode}).attributes.size,
            is_lost ? 0 : 5000);
}

TEST_P(RefusedSectorTest, NewHandleReportsALossThatTheInodeDoesNotShowYet) {
  ExpectReportByNewHandle(cluster, entry, IoStatus::kFailed);
}

TEST_P(RefusedSectorTest, NewHandleCommitsTheWritesThatAFullThinPoolHasRefused) {
  ExpectReportByNewHandle(cluster, entry, IoStatus::kNoSpace);
}

TEST_P(RefusedSectorTest, StaleCachedEntryDoesNotSpreadAMediumError) {
  const InodeId damaged = CloseFile(cluster, CreateFile(cluster, 0, entry, 1));
  const EntryName moved = {cluster.GetRoot(), "moved"};
  ASSERT_EQ(cluster.Run(1, {.type = kRename, .entry = entry, .target = moved}).error, 0);
  MakeDirectory(cluster, 1, entry);
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.sector == damaged.GetAddress().sector;
  };
  cluster.RecordFault(cluster.GetLeasePeriod());
  EXPECT_EQ(cluster.Run(0, {.type = kRemoveDirectory, .entry = entry}).error, 0);
}

void ExpectReportOfSecondLoss(SimulatedCluster& cluster, const EntryName& entry, IoStatus status) {
  const Operation& first = CreateFile(cluster, 0, entry, 5000);
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.kind == Command::Kind::kWrite;
    plan.refusal_status = status;
  };
  cluster.RecordFault(cluster.GetLeasePeriod());
  ASSERT_NO_FATAL_FAILURE(FailClose(cluster, first, status));
  if (status != IoStatus::kNoSpace) {
    ASSERT_EQ(cluster.Run(0, {.type = kSync, .opener = &first}).error, EIO);
  }
  cluster.Heal();
  if (status == IoStatus::kNoSpace) {
    // The node buffers writes again only after one has succeeded.
    CloseFile(cluster, CreateFile(cluster, 0, {entry.directory, "other"}, 5000));
  }
  const Operation open = {.type = kOpen, .inode = first.inode, .flags = O_RDWR};
  const Operation& peer_opener = cluster.Run(1, open);
  const Operation& second = cluster.Run(0, open);
  ASSERT_EQ(cluster.Run(0, {.type = kWrite, .opener = &second, .size = 1}).error, 0);
  cluster.PauseNode(0);
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  cluster.ResumeNode(0);
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  EXPECT_EQ(cluster.Run(0, {.type = kSync, .opener = &second}).error, EIO);
  // Node 0 replaces its own void lock, and must record the loss for its peer.
  const Operation& third = cluster.Run(0, open);
  ASSERT_EQ(cluster.Run(0, {.type = kWrite, .opener = &third, .offset = 0, .size = 1}).error, 0);
  EXPECT_EQ(cluster.Run(1, {.type = kSync, .opener = &peer_opener}).error, EIO);
}

TEST_P(RefusedSectorTest, ReportOfOneLossDoesNotCoverTheNext) {
  ExpectReportOfSecondLoss(cluster, entry, IoStatus::kFailed);
}

TEST_P(RefusedSectorTest, ReportOfNoSpaceDoesNotCoverTheNextLoss) {
  ExpectReportOfSecondLoss(cluster, entry, IoStatus::kNoSpace);
}

// Bug 3860.
TEST_P(RefusedSectorTest, SnapshotCheckFollowsACopyThatWasUnreadable) {
  const Operation& writer = CreateFile(cluster, 0, entry, 0);
  SimulatedNode& node = cluster.GetNode(0);
  const VolumeView view(cluster.GetLun().GetStore(), cluster.GetSuperblock());
  const Credentials root;
  for (const std::string name : {"first", "second", "third"}) {
    ASSERT_OK(cluster.GetWorld().Run(
        *node.process, Projects(*node.filesystem).CreateSnapshot(root, cluster.GetRoot(), {name})));
    if (name == "third") {
      const SectorNumber sector =
          GetFirstSector(view.ReadImage(writer.inode.GetAddress().sector).value().tag.copy_block) +
          1;
      cluster.GetHooks().intercept_command = [sector](const LunCommand& command,
                                                      CommandPlan& plan) {
        plan.is_refused = command.sector == sector;
      };
      cluster.RecordFault(cluster.GetLeasePeriod());
    }
    ASSERT_EQ(cluster.Run(0, {.type = kWrite, .opener = &writer, .size = 1}).error, 0);
    ASSERT_EQ(cluster.Run(0, {.type = kSync, .opener = &writer}).error, 0);
  }
  cluster.Heal();
  ASSERT_OK(cluster.GetSnapshotChecker().VerifySnapshots());
  for (const std::string name : {"second", "third", "first"}) {
    ASSERT_OK(cluster.GetWorld().Run(
        *node.process, Projects(*node.filesystem).DeleteSnapshot(root, cluster.GetRoot(), {name})));
    cluster.GetWorld().RunFor(2 * cluster.GetLeasePeriod());
  }
  ASSERT_OK(cluster.GetWorld().Run(
      *node.process, Projects(*node.filesystem).DeleteProject(root, cluster.GetRoot())));
}

TEST_P(RefusedSectorTest, SynchronousAppendWithAnUnknownOutcomeIsNotRepeated) {
  const Operation& opener =
      cluster.Run(0, {.type = kCreate, .entry = entry, .flags = O_RDWR | O_SYNC});
  const SectorNumber journal_sector =
      cluster.GetSuperblock().GetJournalAddress(opener.incarnation).sector;
  const Instant end = cluster.GetWorld().Now() + cluster.GetLeasePeriod() / 4;
  bool has_committed = false;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.sector == journal_sector && command.kind == Command::Kind::kRead) {
      plan.is_refused = has_committed && cluster.GetWorld().Now() < end;
    } else if (command.sector == journal_sector) {
      plan.is_reply_lost = !std::exchange(has_committed, true);
    } else if (command.priority == Priority::kHeartbeat && cluster.GetWorld().Now() < end) {
      // A command in flight delays the end of the incarnation, which would fail the handle.
      plan.reply_delay = end - cluster.GetWorld().Now();
    }
  };
  cluster.RecordFault(cluster.GetLeasePeriod());
  EXPECT_EQ(cluster.Run(0, {.type = kWrite, .opener = &opener, .size = 100}).error, EIO);
  cluster.Heal();
  EXPECT_EQ(cluster.Run(1, {.type = kGetAttributes, .inode = opener.inode}).attributes.size, 100);
}

// An aborted initialization leaves valid records in groups that their region does not count. The
// seed decides with which region a node starts.
TEST_P(RefusedSectorTest, VolumeReserveExcludesGroupsWhoseInitializationFailed) {
  SimulatedClusterOptions options = GetOptions(1);
  options.format.groups_per_region = 8;
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SimulatedCluster thin_cluster(seed, options);
    ASSERT_OK(thin_cluster.MountAll());
    const InodeId file = CloseFile(
        thin_cluster, CreateFile(thin_cluster, 0, {thin_cluster.GetRoot(), "file"}, 5000));
    thin_cluster.GetWorld().Run(*thin_cluster.GetNode(0).process, thin_cluster.Unmount(0));
    thin_cluster.GetWorld().RunFor({});
    thin_cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
      for (uint64_t group = 7; group < 16; ++group) {
        plan.is_refused |=
            command.kind != Command::Kind::kRead &&
            command.sector == thin_cluster.GetSuperblock().GetGroupAddress(group).sector;
      }
      plan.refusal_status = IoStatus::kNoSpace;
    };
    thin_cluster.RecordFault(thin_cluster.GetLeasePeriod());
    ASSERT_OK(thin_cluster.MountAll());
    EXPECT_THAT(thin_cluster.Run(0, {.type = kTruncate, .inode = file, .size = 1}).error,
                testing::AnyOf(0, ENOSPC));
    ASSERT_OK(thin_cluster.CheckVolumeCopy());
  }
}

TEST_P(RefusedSectorTest, AllocationResumesAfterMediumErrorsWhileFreesArePending) {
  const Operation& opener = CreateFile(cluster, 0, entry, 0);
  Operation append = {.type = kWrite, .opener = &opener, .size = kMaxTransferSize};
  const Superblock& superblock = cluster.GetSuperblock();
  const EntryName deleted_entry = {cluster.GetRoot(), "deleted"};
  const InodeId deleted = CloseFile(cluster, CreateFile(cluster, 1, deleted_entry, kBlockSize));
  ASSERT_EQ(cluster.Run(1, {.type = kUnlink, .entry = deleted_entry}).error, 0);
  bool has_medium_errors = true;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    // As on a busy cluster, some free is always pending.
    plan.is_held = command.sector == deleted.GetAddress().sector;
    for (const SlotIndex slot : superblock.GetSlotIndexes()) {
      plan.is_refused |=
          has_medium_errors && command.kind == Command::Kind::kCompareAndWrite &&
          command.sector - superblock.GetPoolAddress(slot, 0).sector < superblock.pool_record_count;
    }
  };
  cluster.RecordFault(20 * cluster.GetLeasePeriod());
  // Each failed refill excludes at least one pool record.
  for (uint32_t error_count = 0; error_count < superblock.pool_record_count;) {
    error_count += cluster.Run(0, append).error != 0 ? 1 : 0;
  }
  has_medium_errors = false;
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  append.opener = &cluster.Run(0, {.type = kOpen, .inode = opener.inode, .flags = O_RDWR});
  EXPECT_EQ(cluster.Run(0, append).error, 0);
  cluster.Heal();
}

void ExpectReportAcrossTakeover(SimulatedCluster& cluster, const EntryName& entry,
                                IoStatus status) {
  const Operation& writer = CreateFile(cluster, 0, entry, 5000);
  bool holds_commands = false;
  size_t held_count = 0;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.kind != Command::Kind::kRead &&
                      GetContainingBlock(command.sector) == writer.inode.block;
    plan.refusal_status = status;
    plan.is_held = plan.is_refused && holds_commands;
    held_count += plan.is_held ? 1 : 0;
  };
  cluster.RecordFault(3 * cluster.GetLeasePeriod());
  ASSERT_NO_FATAL_FAILURE(FailClose(cluster, writer, status));
  const Operation& reader = cluster.Run(0, {.type = kOpen, .inode = writer.inode});
  const Operation& second_reader = cluster.Run(0, {.type = kOpen, .inode = writer.inode});
  holds_commands = true;
  ASSERT_OK(cluster.WaitUntil([&] { return held_count > 0; }, cluster.GetLeasePeriod(),
                              "the release of the lock"));
  World& world = cluster.GetWorld();
  const auto sync = world.Start(*cluster.GetNode(0).process,
                                cluster.Execute(0, {.type = kSync, .opener = &reader}));
  // Gets the file's mutex only after the first sync has found the takeover.
  const auto second_sync = world.Start(
      *cluster.GetNode(0).process, cluster.Execute(0, {.type = kSync, .opener = &second_reader}));
  world.RunFor(cluster.GetLeasePeriod() / 100);
  cluster.PauseNode(0);
  world.RunFor(cluster.GetLeasePeriod());
  cluster.Heal();
  ASSERT_OK(cluster.WaitUntil([&] { return sync->has_value() && second_sync->has_value(); },
                              cluster.GetLeasePeriod(), "both syncs"));
  EXPECT_EQ((**sync)->error, EIO);
  EXPECT_EQ((**second_sync)->error, EIO);
}

TEST_P(RefusedSectorTest, SyncThatOverlapsATakeoverReportsALossThatTheInodeDoesNotShow) {
  ExpectReportAcrossTakeover(cluster, entry, IoStatus::kFailed);
}

TEST_P(RefusedSectorTest, SyncThatOverlapsATakeoverReportsALossOnAFullThinPool) {
  ExpectReportAcrossTakeover(cluster, entry, IoStatus::kNoSpace);
}

TEST_P(RefusedSectorTest, UnreadableOrphanIsReclaimedAfterTheNodeThatFoundItHasLeft) {
  const Superblock& superblock = cluster.GetSuperblock();
  const Operation& opener = CreateFile(cluster, 0, entry, 0);
  ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = opener.entry}).error, 0);
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    for (const SlotIndex slot : superblock.GetSlotIndexes()) {
      plan.is_refused |= command.sector - superblock.GetOrphanQueueAddress(slot, 0).sector <
                         superblock.orphan_record_count;
    }
  };
  cluster.RecordFault(4 * cluster.GetLeasePeriod());
  cluster.CrashNode(0);
  cluster.GetWorld().RunFor(3 * cluster.GetLeasePeriod());
  cluster.CrashNode(1);
  cluster.Heal();
  ASSERT_EQ(cluster.CheckVolumeCopy().value().orphan_inode_count, 1);
  cluster.StartNode(1);
  cluster.GetWorld().RunFor(5 * cluster.GetLeasePeriod());
  EXPECT_EQ(cluster.CheckVolumeCopy().value().orphan_inode_count, 0);
}

TEST_P(RefusedSectorTest, IncarnationAcquiresOnlyOneSlot) {
  for (const size_t index : {0, 1}) {
    cluster.GetWorld().Run(*cluster.GetNode(index).process, cluster.Unmount(index));
  }
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  // The claim executes, its reply is lost, and then its sector fails.
  std::optional<SectorNumber> claimed_sector;
  const Superblock& superblock = cluster.GetSuperblock();
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (claimed_sector) {
      plan.refused_sector_offset = *claimed_sector - command.sector;
      plan.is_refused = *claimed_sector - command.sector < command.data.size() / kSectorSize;
    } else if (command.process == cluster.GetNode(0).process &&
               command.kind == Command::Kind::kCompareAndWrite &&
               command.sector - kSlotTableSector < superblock.slot_count) {
      claimed_sector = command.sector;
      plan.is_reply_lost = true;
    }
  };
  cluster.RecordFault(5 * cluster.GetLeasePeriod());
  cluster.StartNode(0);
  ASSERT_OK(cluster.WaitUntil([&] { return cluster.GetNode(0).is_mounted; },
                              5 * cluster.GetLeasePeriod(), "the mount"));
  cluster.Heal();
  const VolumeView view(cluster.GetLun().GetStore(), superblock);
  ASSERT_TRUE(claimed_sector);
  std::set<Incarnation> owners;
  for (const SlotIndex index : superblock.GetSlotIndexes()) {
    const Incarnation owner =
        view.ReadRecord<Slot>(Superblock::GetSlotAddress(index)).value_or(Slot()).incarnation;
    EXPECT_TRUE(owner == kNoIncarnation || owners.insert(owner).second);
  }
}

// Refuses every command on the slot of node 1 and on its backup, until the node has another slot.
void MoveNodeOffItsSlot(SimulatedCluster& cluster) {
  const SlotIndex slot = FindSlotIndex(cluster, 1);
  const RecordAddress backup = GetSlotBackupAddress(cluster.GetSuperblock(), slot);
  cluster.GetHooks().intercept_command = [=](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused =
        CoversRecord(command, Superblock::GetSlotAddress(slot)) || CoversRecord(command, backup);
  };
  cluster.RecordFault(3 * cluster.GetLeasePeriod());
  cluster.GetWorld().RunFor(2 * cluster.GetLeasePeriod());
}

TEST_P(RefusedSectorTest, MountedNodeEndsTheQuarantineOfASlotThatItsRejoinCouldNotRead) {
  MoveNodeOffItsSlot(cluster);
  MakeDirectory(cluster, 1, entry);
  cluster.Heal();
  cluster.GetWorld().RunFor(3 * cluster.GetLeasePeriod());
  ASSERT_EQ(cluster.GetTakeoverCount(), 1);
  EXPECT_EQ(cluster.CheckVolumeCopy().value().quarantined_block_count, 0);
}

TEST_P(RefusedSectorTest, HistoryExplainsALossBeforeTheTakeoverOfAnAbandonedSlot) {
  const Operation& opener = CreateFile(cluster, 1, entry, 1);
  ASSERT_EQ(cluster
                .Run(1, {.type = kSetLock,
                         .opener = &opener,
                         .lock = {.kind = LockKind::kFlock, .mode = LockMode::kExclusive}})
                .error,
            0);
  MoveNodeOffItsSlot(cluster);
  EXPECT_EQ(cluster.Run(1, {.type = kRead, .opener = &opener, .offset = 0, .size = 1}).error, EIO);
  ASSERT_EQ(cluster.GetTakeoverCount(), 0);
  ASSERT_OK(CheckHistory(cluster.GetHistory()));
}

TEST_P(RefusedSectorTest, HistoryExplainsALossThatAnUnmountReportsAfterARejoin) {
  CreateFile(cluster, 1, entry, 1);
  const SlotIndex slot = FindSlotIndex(cluster, 1);
  const RecordAddress backup = GetSlotBackupAddress(cluster.GetSuperblock(), slot);
  cluster.GetHooks().intercept_command = [=](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = CoversRecord(command, Superblock::GetSlotAddress(slot)) ||
                      (CoversRecord(command, backup) && command.priority == Priority::kHeartbeat);
    plan.is_request_lost = command.kind == Command::Kind::kWrite;
  };
  cluster.RecordFault(3 * cluster.GetLeasePeriod());
  cluster.GetWorld().Run(*cluster.GetNode(1).process, cluster.Unmount(1));
  cluster.GetWorld().RunFor({});
  EXPECT_EQ(cluster.Run(0, {.type = kLookup, .entry = entry}).attributes.size, 0);
}

TEST_P(RefusedSectorTest, UnmountFromADamagedSlotLosesNoWrites) {
  const Operation& opener = CreateFile(cluster, 1, entry, 1);
  const RecordAddress slot = Superblock::GetSlotAddress(FindSlotIndex(cluster, 1));
  const Instant end = cluster.GetWorld().Now() + cluster.GetLeasePeriod() * 3 / 4;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = CoversRecord(command, slot);
    plan.is_request_lost =
        CoversRecord(command, opener.inode.GetAddress()) && cluster.GetWorld().Now() < end;
  };
  cluster.RecordFault(2 * cluster.GetLeasePeriod());
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  cluster.GetWorld().Run(*cluster.GetNode(1).process, cluster.Unmount(1));
  cluster.GetWorld().RunFor({});
  const EntryName target = {cluster.GetRoot(), "published"};
  EXPECT_EQ(cluster.Run(0, {.type = kRename, .entry = entry, .target = target}).error, 0);
  EXPECT_EQ(cluster.Run(0, {.type = kLookup, .entry = target}).attributes.size, 1);
  cluster.Heal();
}

TEST_P(RefusedSectorTest, MediumErrorInAFreedBlockDoesNotFailARead) {
  const InodeId file = CloseFile(cluster, CreateFile(cluster, 0, entry, kBlockSize));
  const VolumeView view(cluster.GetLun().GetStore(), cluster.GetSuperblock());
  const BlockNumber block = view.ReadRecord<Inode>(file.GetAddress()).value().extents.front().block;
  const Operation& opener = cluster.Run(1, {.type = kOpen, .inode = file});
  bool was_refused = false;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.sector == GetFirstSector(block)) {
      was_refused = plan.is_refused = true;
      plan.request_delay = cluster.GetLeasePeriod() / 50;
    }
  };
  cluster.RecordFault(cluster.GetLeasePeriod());
  const auto read = cluster.GetWorld().Start(
      *cluster.GetNode(1).process,
      cluster.Execute(1, {.type = kRead, .opener = &opener, .offset = 0, .size = kBlockSize}));
  ASSERT_OK(cluster.WaitUntil([&] { return was_refused; }, cluster.GetLeasePeriod(), "a refusal"));
  ASSERT_EQ(cluster.Run(0, {.type = kTruncate, .inode = file, .size = 0}).error, 0);
  ASSERT_OK(
      cluster.WaitUntil([&] { return read->has_value(); }, cluster.GetLeasePeriod(), "the read"));
  EXPECT_EQ((**read)->error, 0);
}

INSTANTIATE_TEST_SUITE_P(Fencing, RefusedSectorTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
