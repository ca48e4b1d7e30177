// One damaged sector in the slot table or in a slot's area.
#include "format/slot_area.h"
#include "tools/admin/maintenance.h"
#include "tools/eviction/eviction.h"
#include "unit/node/session/slot_support.h"

namespace diskbound {
namespace {

using enum OperationType;

enum class SectorFault : uint8_t { kUnreadable, kUnwritable, kCorrupt };

// The parameters are the fault, and whether the LUN has reservations.
class SlotDamageTest : public testing::TestWithParam<std::tuple<SectorFault, bool>> {
 protected:
  SlotDamageTest() { spdlog::set_level(spdlog::level::critical); }
  ~SlotDamageTest() override { spdlog::set_level(log_level); }

  void SetUp() override { ASSERT_OK(cluster.MountAll()); }

  void DamageSector(RecordAddress address) {
    const SectorFault fault = std::get<SectorFault>(GetParam());
    cluster.RecordFault(100 * cluster.GetLeasePeriod());
    if (fault == SectorFault::kCorrupt) {
      cluster.GetLun().GetStore().FlipBit(address.sector, 0);
      return;
    }
    cluster.GetHooks().intercept_command = [=](const LunCommand& command, CommandPlan& plan) {
      plan.is_refused = CoversRecord(command, address) &&
                        (fault == SectorFault::kUnreadable || command.kind != Command::Kind::kRead);
    };
  }

  void RestoreSector(RecordAddress address) {
    if (std::get<SectorFault>(GetParam()) == SectorFault::kCorrupt) {
      cluster.GetLun().GetStore().FlipBit(address.sector, 0);
    }
    cluster.GetHooks().intercept_command = nullptr;
  }

  RecordAddress FindSlotAddress(size_t node_index) {
    return Superblock::GetSlotAddress(FindSlotIndex(cluster, node_index));
  }

  void RunForLeasePeriods(int count) {
    cluster.GetWorld().RunFor(count * cluster.GetLeasePeriod());
  }

  // Returns the inode of a file that `node_index` has created and unlinked.
  InodeId CreateOrphan(size_t node_index) {
    const InodeId id = CloseFile(cluster, CreateFile(cluster, node_index, {root, "orphan"}, 1));
    EXPECT_EQ(cluster.Run(node_index, {.type = kUnlink, .entry = {root, "orphan"}}).error, 0);
    return id;
  }

  // Node 1 has the file open, and node 0 has unlinked it.
  const Operation& CreateOpenOrphan() {
    const Operation& opener = CreateFile(cluster, 1, {root, "open"}, 1);
    EXPECT_EQ(cluster.Run(0, {.type = kUnlink, .entry = {root, "open"}}).error, 0);
    return opener;
  }

  int ReadFirstByte(const Operation& opener) {
    return cluster.Run(1, {.type = kRead, .opener = &opener, .offset = 0, .size = 1}).error;
  }

  void ExpectWorkingCluster() {
    SimulatedNode& node = cluster.GetNode(0);
    EXPECT_THAT(cluster.GetWorld().Run(*node.process, node.filesystem->GetSpaceStatistics()),
                Succeeds());
    ASSERT_OK(cluster.MountAll());
    const InodeId orphan = CreateOrphan(1);
    RunForLeasePeriods(2);
    EXPECT_TRUE(cluster.IsReclaimed(orphan));
    ASSERT_OK(cluster.GetStatus());
  }

  void ExpectRecoveryAfterRestoration(RecordAddress address) {
    RestoreSector(address);
    RunForLeasePeriods(2);
    cluster.Heal();
    ASSERT_OK(RunFinalCheck(cluster));
  }

  spdlog::level::level_enum log_level = spdlog::get_level();
  SimulatedCluster cluster{1, {.lun = {.has_reservations = std::get<bool>(GetParam())}}};
  const Superblock& superblock = cluster.GetSuperblock();
  const VolumeView view{cluster.GetLun().GetStore(), superblock};
  const InodeId root = cluster.GetRoot();
};

TEST_P(SlotDamageTest, UnusedSlotDoesNotStopTakeoverOrMounts) {
  // A mount tries the lowest free slot first.
  const RecordAddress address = FindSlotAddress(1);
  cluster.GetWorld().Run(*cluster.GetNode(1).process, cluster.Unmount(1));
  RunForLeasePeriods(1);
  DamageSector(address);
  ASSERT_OK(cluster.MountAll());
  const InodeId locked = CreateFile(cluster, 1, {root, "locked"}, 1).inode;
  cluster.CrashNode(1);
  RunForLeasePeriods(1);
  EXPECT_EQ(cluster.Run(0, {.type = kGetAttributes, .inode = locked}).error, 0);
  ExpectWorkingCluster();
  ExpectRecoveryAfterRestoration(address);
}

TEST_P(SlotDamageTest, DeadNodeLosesItsLocks) {
  const RecordAddress address = FindSlotAddress(1);
  const InodeId orphan = CreateOrphan(1);
  const InodeId locked = CreateFile(cluster, 1, {root, "locked"}, 1).inode;
  cluster.CrashNode(1);
  DamageSector(address);
  // The observer has never seen the slot intact.
  cluster.CrashNode(0);
  cluster.StartNode(0);
  RunForLeasePeriods(2);
  ASSERT_TRUE(cluster.GetNode(0).is_mounted);
  EXPECT_EQ(cluster.Run(0, {.type = kGetAttributes, .inode = locked}).error, 0);
  EXPECT_TRUE(cluster.IsReclaimed(orphan));
  ExpectWorkingCluster();
  ExpectRecoveryAfterRestoration(address);
}

TEST_P(SlotDamageTest, LiveNodeKeepsItsIncarnationWritesAndOpenFiles) {
  const RecordAddress address = FindSlotAddress(1);
  const Operation& early_opener = CreateOpenOrphan();
  RunForLeasePeriods(1);
  DamageSector(address);
  const Operation& late_opener = CreateOpenOrphan();
  // Some write is uncommitted at every instant.
  for (int count = 0; count < 400; ++count) {
    ASSERT_EQ(cluster.Run(1, {.type = kWrite, .opener = &late_opener, .size = 1}).error, 0);
    cluster.GetWorld().RunFor(cluster.GetLeasePeriod() / 200);
  }
  // This observer has never seen the slot intact.
  cluster.CrashNode(0);
  ASSERT_OK(cluster.MountAll());
  RunForLeasePeriods(2);
  const Operation& sync = cluster.Run(1, {.type = kSync, .opener = &late_opener});
  EXPECT_EQ(sync.error, 0);
  EXPECT_EQ(sync.incarnation, early_opener.incarnation);
  EXPECT_EQ(ReadFirstByte(early_opener), 0);
  EXPECT_EQ(ReadFirstByte(late_opener), 0);
  ExpectWorkingCluster();
  ExpectRecoveryAfterRestoration(address);
}

TEST_P(SlotDamageTest, LiveNodeMovesWithItsWritesIfTheBackupIsDamagedToo) {
  const SlotIndex slot = FindSlotIndex(cluster, 1);
  const Operation& early_opener = CreateOpenOrphan();
  RunForLeasePeriods(1);
  DamageSector(Superblock::GetSlotAddress(slot));
  auto& intercept = cluster.GetHooks().intercept_command;
  intercept = [&, slot, damage_slot = intercept](const LunCommand& command, CommandPlan& plan) {
    if (damage_slot) {
      damage_slot(command, plan);
    }
    plan.is_refused |= command.priority == Priority::kHeartbeat &&
                       CoversRecord(command, GetSlotBackupAddress(superblock, slot));
  };
  const Operation& late_opener = CreateOpenOrphan();
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod() * 3 / 5);
  EXPECT_TRUE(view.ReadRecord<Journal>(superblock.GetJournalAddress(early_opener.incarnation))
                  .value()
                  .is_closed);
  RunForLeasePeriods(2);
  EXPECT_EQ(ReadFirstByte(early_opener), 0);
  EXPECT_EQ(ReadFirstByte(late_opener), 0);
  ExpectWorkingCluster();
  ExpectRecoveryAfterRestoration(Superblock::GetSlotAddress(slot));
}

TEST_P(SlotDamageTest, TransientDamageCostsNoIncarnationAndNoOpenFile) {
  const RecordAddress address = FindSlotAddress(1);
  const Incarnation incarnation = view.ReadRecord<Slot>(address).value().incarnation;
  const Operation& early_opener = CreateOpenOrphan();
  RunForLeasePeriods(1);
  DamageSector(address);
  const Operation& late_opener = CreateOpenOrphan();
  cluster.GetWorld().RunFor(5 * superblock.GetHeartbeatInterval());
  RestoreSector(address);
  RunForLeasePeriods(1);
  EXPECT_EQ(view.ReadRecord<Slot>(FindSlotAddress(1)).value().incarnation, incarnation);
  EXPECT_EQ(ReadFirstByte(early_opener), 0);
  EXPECT_EQ(ReadFirstByte(late_opener), 0);
}

TEST_P(SlotDamageTest, HeartbeatsInTheBackupExcludeToolsAndASecondMount) {
  cluster.GetWorld().Run(*cluster.GetNode(0).process, cluster.Unmount(0));
  DamageSector(FindSlotAddress(1));
  RunForLeasePeriods(5);
  SimulatedProcess& tool = cluster.GetWorld().StartProcess(cluster.GetWorld().AddMachine());
  SimulatedDevice device(cluster.GetLun(), tool, "tool");
  const AdminVolume volume{tool, device, superblock};
  ActivityMonitor monitor(volume);
  EXPECT_TRUE(HasErrorCode(cluster.GetWorld().Run(tool, monitor.StartAndWatchBriefly()), EBUSY));
  Filesystem filesystem(tool, device, tool, cluster.GetNode(1).name);
  EXPECT_TRUE(HasErrorCode(cluster.GetWorld().Run(tool, filesystem.Mount()), EBUSY));
  tool.Crash();
}

TEST_P(SlotDamageTest, EvictClosesTheJournal) {
  const RecordAddress address = FindSlotAddress(1);
  const Incarnation incarnation = view.ReadRecord<Slot>(address).value().incarnation;
  cluster.CrashNode(1);
  DamageSector(address);
  SimulatedProcess& tool = cluster.GetWorld().StartProcess(cluster.GetWorld().AddMachine());
  SimulatedDevice device(cluster.GetLun(), tool, "tool");
  EXPECT_THAT(cluster.GetWorld().Run(tool, EvictNode(tool, device, cluster.GetNode(1).name)),
              Succeeds());
  tool.Crash();
  EXPECT_TRUE(
      view.ReadRecord<Journal>(superblock.GetJournalAddress(incarnation)).value().is_closed);
  ExpectWorkingCluster();
}

TEST_P(SlotDamageTest, RecordInTheAreaOfAVictimDoesNotStopItsRecovery) {
  const RecordAddress area = superblock.GetRequestListAddress(SlotIndex(0));
  for (const RecordAddress record : {superblock.GetAdoptionMarkerAddress(SlotIndex(0)),
                                     superblock.GetPoolAddress(SlotIndex(0), 0),
                                     superblock.GetOrphanQueueAddress(SlotIndex(0), 0),
                                     GetSlotBackupAddress(superblock, SlotIndex(0)),
                                     GetPinListAddress(superblock, SlotIndex(0), 0)}) {
    const uint64_t offset = record.sector - area.sector;
    SCOPED_TRACE(offset);
    const SlotIndex slot = FindSlotIndex(cluster, 1);
    const RecordAddress address = {superblock.GetRequestListAddress(slot).sector + offset};
    CreateOrphan(1);
    cluster.GetWorld().RunFor(2 * superblock.GetHeartbeatInterval());
    CreateOrphan(1);
    cluster.CrashNode(1);
    DamageSector(address);
    RunForLeasePeriods(1);
    EXPECT_THAT(view.ReadRecord<Slot>(Superblock::GetSlotAddress(slot)).value().state,
                testing::AnyOf(SlotState::kFree, SlotState::kQuarantined));
    ASSERT_NO_FATAL_FAILURE(ExpectWorkingCluster());
    RestoreSector(address);
    RunForLeasePeriods(2);
    const CheckReport report = cluster.CheckVolumeCopy().value();
    EXPECT_EQ(report.orphan_inode_count, 0);
    EXPECT_EQ(report.quarantined_block_count, 0);
  }
}

TEST_P(SlotDamageTest, PeersNoticeAQuarantineThatEndedInTheBackup) {
  const RecordAddress address = FindSlotAddress(1);
  const RecordAddress marker = superblock.GetAdoptionMarkerAddress(FindSlotIndex(cluster, 1));
  const InodeId orphan = CreateOrphan(1);
  cluster.CrashNode(1);
  DamageSector(marker);
  RunForLeasePeriods(2);
  ASSERT_EQ(view.ReadRecord<Slot>(address).value().state, SlotState::kQuarantined);
  RestoreSector(marker);
  cluster.GetHooks().intercept_command = [=](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = CoversRecord(command, address) && command.kind != Command::Kind::kRead;
  };
  ASSERT_OK(cluster.MountAll());
  cluster.CrashNode(1);
  RunForLeasePeriods(3);
  EXPECT_TRUE(cluster.IsReclaimed(orphan));
  cluster.Heal();
  RunForLeasePeriods(1);
  EXPECT_EQ(view.ReadRecord<Slot>(address).value().state, SlotState::kFree);
}

TEST_P(SlotDamageTest, OrphanQueueRecordDoesNotStopUnlinks) {
  const RecordAddress address = superblock.GetOrphanQueueAddress(FindSlotIndex(cluster, 1), 1);
  DamageSector(address);
  const size_t capacity = superblock.orphan_record_count * OrphanQueue::kCapacity;
  for (size_t count = 0; count < 2 * capacity && !HasFailure(); ++count) {
    CreateOrphan(1);
  }
  RunForLeasePeriods(1);
  RestoreSector(address);
  EXPECT_EQ(cluster.CheckVolumeCopy().value().orphan_inode_count, 0);
}

std::string GetSlotDamageName(const testing::TestParamInfo<SlotDamageTest::ParamType>& info) {
  constexpr std::array kFaultNames = {"Unreadable", "Unwritable", "Corrupt"};
  return fmt::format("{}{}", kFaultNames.at(static_cast<size_t>(std::get<SectorFault>(info.param))),
                     std::get<bool>(info.param) ? "Reservations" : "ThreeCommands");
}

INSTANTIATE_TEST_SUITE_P(Faults, SlotDamageTest,
                         testing::Combine(testing::Values(SectorFault::kUnreadable,
                                                          SectorFault::kUnwritable,
                                                          SectorFault::kCorrupt),
                                          testing::Bool()),
                         GetSlotDamageName);

}  // namespace
}  // namespace diskbound
