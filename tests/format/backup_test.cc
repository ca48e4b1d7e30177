// The loss of a sector that has a second copy: a journal, the volume record or the superblock.
#include "format/sector_faults.h"
#include "format/test_volume.h"
#include "node/volume/journal_backup.h"
#include "tools/admin/maintenance.h"
#include "tools/admin/status.h"
#include "tools/eviction/eviction.h"
#include "tools/grow/grow.h"

namespace diskbound::frozen {
namespace {

class BackupTest : public FencingModeTest {
 protected:
  std::unique_ptr<TestNode> MountAndWriteFile() {
    auto node = volume.StartNode("writer");
    node->Run(node->filesystem.Mount());
    node->Run(WriteRootFile(node->filesystem, "file", "contents"));
    return node;
  }
  // The node crashes between the intents of an unlink and their commit.
  void CrashDuringUnlink() {
    const auto node = MountAndWriteFile();
    volume.world.RunFor(superblock.lease_period / 2);
    bool is_committing = false;
    volume.lun.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
      plan.is_request_lost =
          command.sector == journal.sector && command.kind != Command::Kind::kRead;
      is_committing |= plan.is_request_lost;
    });
    const Credentials caller;
    const EntryName entry = {superblock.GetRootInode(), "file"};
    volume.world.Start(node->process, node->filesystem.Unlink(caller, entry));
    CHECK(volume.world.RunUntil([&] { return is_committing; }, superblock.lease_period));
    node->process.Crash();
    volume.lun.SetInterceptor(nullptr);
  }
  Result<std::vector<RecoveredSlot>> EvictWriter() {
    return volume.RunTool([](auto&... tool) { return EvictNode(tool..., "writer"); });
  }
  Result<VolumeStatus> ReadStatus() {
    return volume.RunTool([](Runtime& runtime, BlockDevice& device) -> Task<Result<VolumeStatus>> {
      CO_ASSIGN_OR_RETURN(const AdminVolume opened, co_await AdminVolume::Open(runtime, device));
      StatusMonitor monitor(opened);
      co_return co_await monitor.Poll();
    });
  }
  void ExpectFiles(const FileContents& expected, FileContents new_files = {}) {
    const Result<FileContents> actual = volume.MountAndRead(std::move(new_files));
    ASSERT_OK(actual);
    EXPECT_EQ(*actual, expected);
  }
  void ExpectWorkingCommands() {
    MountAndWriteFile();
    EXPECT_THAT(ReadStatus(), Succeeds());
    EXPECT_THAT(EvictWriter(), Succeeds());
    ExpectFiles(files);
  }

  TestVolume volume{GetParam()};
  const Superblock superblock = volume.GetSuperblock();
  const RecordAddress journal = superblock.GetJournalAddress(kFirstIncarnation);
  const RecordAddress journal_backup =
      superblock.GetJournalBackupAddress(kFirstIncarnation).value();
  const SectorNumber record_sector = Superblock::GetVolumeAddress().sector;
  const FileContents files = {{"file", "contents"}};
};

TEST_P(BackupTest, JournalOfAnUnmountedNodeCanBeLost) {
  ExpectFiles({}, files);
  volume.RefuseSectors({journal.sector});
  ExpectFiles(files, {{"new", "new"}});
}

TEST_P(BackupTest, JournalOfANodeThatCrashedWhileIdleCanBeLost) {
  auto node = MountAndWriteFile();
  volume.world.RunFor(superblock.lease_period / 2);
  node.reset();
  volume.RefuseSectors({journal.sector});
  ExpectFiles(files);
}

TEST_P(BackupTest, RunningNodeBacksUpTheCommitsOfItsLostJournal) {
  const auto node = MountAndWriteFile();
  volume.lun.GetStore().FlipBit(journal.sector, 0);
  std::ignore = volume.world.Run(node->process, node->filesystem.Unmount());
  ExpectFiles(files);
}

TEST_P(BackupTest, OpenBackupDoesNotDecideALaterTransaction) {
  auto node = MountAndWriteFile();
  volume.world.RunFor(superblock.lease_period / 3);
  node->Run(WriteRootFile(node->filesystem, "later", "later"));
  node.reset();
  ASSERT_LT(volume.ReadRecord<JournalBackup>(journal_backup).value().journal.last_sequence,
            volume.ReadRecord<Journal>(journal).value().last_sequence);
  volume.RefuseSectors({journal.sector});
  EXPECT_THAT(volume.MountAndRead(), FailsWithText(EIO, ""));
  node = volume.StartNode("peer");
  node->Run(node->filesystem.Mount());
  const Credentials caller;
  const EntryName entry = {superblock.GetRootInode(), "later"};
  EXPECT_THAT(volume.world.Run(node->process, node->filesystem.Lookup(caller, entry)),
              FailsWithText(EIO, ""));
}

TEST_P(BackupTest, AbortedUnlinkStaysAbortedWithoutItsJournalAndAfterTheRepair) {
  CrashDuringUnlink();
  ASSERT_OK(EvictWriter());
  const Bytes body = EncodeBody(volume.ReadRecord<Journal>(journal).value());
  volume.lun.GetStore().FlipBit(journal.sector, 0);
  TestVolume repaired(volume.lun.GetStore());
  ExpectFiles(files);
  EXPECT_TRUE(repaired.RunRepair().value().after.IsClean());
  EXPECT_EQ(EncodeBody(repaired.ReadRecord<Journal>(journal).value()), body);
  EXPECT_EQ(repaired.MountAndRead().value(), files);
}

TEST_P(BackupTest, RepairKeepsAnAbortThatOnlyAnOpenBackupShows) {
  CrashDuringUnlink();
  volume.EditRecord<JournalBackup>(journal_backup, [](JournalBackup& backup) {
    backup.journal.abort_horizon = backup.journal.last_sequence + 1;
  });
  volume.lun.GetStore().FlipBit(journal.sector, 0);
  EXPECT_TRUE(volume.RunRepair().value().after.IsClean());
  ExpectFiles(files);
}

TEST_P(BackupTest, EarlierJournalDoesNotReplaceItsBackup) {
  auto node = MountAndWriteFile();
  const Journal earlier = volume.ReadRecord<Journal>(journal).value();
  node->Run(WriteRootFile(node->filesystem, "later", "later"));
  volume.world.RunFor(superblock.lease_period / 3);
  Volume node_volume(node->process, node->device, superblock);
  WriteChannel channel(node_volume);
  node->Run(AdvanceJournalBackup(channel, kFirstIncarnation, earlier));
  EXPECT_GT(volume.ReadRecord<JournalBackup>(journal_backup).value().journal.last_sequence,
            earlier.last_sequence);
}

TEST_P(BackupTest, JournalsReplaceBackupsUntilTheTableIsFull) {
  TestVolume small(GetParam(), /*journal_capacity=*/13);
  FileContents expected;
  for (int index = 0; index < 6; ++index) {
    const std::string name = std::to_string(index);
    EXPECT_EQ(small.MountAndRead({{name, name}}).value(), expected);
    expected[name] = name;
  }
  EXPECT_THAT(small.MountAndRead(), FailsWithText(ENOSPC, "all of its 12 incarnation numbers"));
  small.ExpectNoProblem();
}

TEST_P(BackupTest, BackupDoesNotReplaceALaterJournal) {
  TestVolume small(GetParam(), /*journal_capacity=*/3);
  ASSERT_OK(small.MountAndRead(files));
  EXPECT_TRUE(small.ReadRecord<Journal>(
      small.GetSuperblock().GetJournalBackupAddress(kFirstIncarnation).value()));
  small.ExpectNoProblem();
}

TEST_P(BackupTest, CommandsWorkWithAnUnreadableSuperblock) {
  volume.RefuseSectors({kSuperblockSector});
  ExpectWorkingCommands();
}

TEST_P(BackupTest, MountRefusesAnErasedSuperblock) {
  volume.lun.GetStore().Write(kSuperblockSector, Sector());
  EXPECT_THAT(volume.MountAndRead(), FailsWithText(EMEDIUMTYPE, "no Diskbound volume"));
}

TEST_P(BackupTest, CommandsWorkWithAnUnreadableVolumeRecordAndAfterItsReturn) {
  volume.RefuseSectors({record_sector});
  ExpectWorkingCommands();
  volume.RefuseSectors({});
  volume.ExpectNoProblem();
  ExpectFiles(files);
}

TEST_P(BackupTest, CommandsWorkWithAnUnwritableVolumeRecord) {
  volume.RefuseSectors({record_sector}, /*refuses_reads=*/false);
  ExpectWorkingCommands();
}

TEST_P(BackupTest, CommandsWorkWithACorruptVolumeRecord) {
  volume.lun.GetStore().FlipBit(record_sector, 0);
  ExpectWorkingCommands();
  EXPECT_TRUE(volume.RunRepair().value().after.IsClean());
  ExpectFiles(files);
}

TEST_P(BackupTest, MountedNodeFindsAGrowthInTheBackup) {
  FormatOptions options = GetSweepFormatOptions();
  options.group_count = 1;
  ASSERT_OK(volume.RunTool([&](auto&... tool) { return FormatVolume(tool..., options); }));
  const auto node = MountAndWriteFile();
  // The first run misses the backup, as if it had been interrupted.
  volume.RefuseSectors({volume.GetSuperblock().GetVolumeBackupAddress().sector});
  for (int run = 0; run < 2; ++run) {
    ASSERT_OK(volume.RunTool([](Runtime& runtime, BlockDevice& device) -> Task<Result<GrowReport>> {
      CO_ASSIGN_OR_RETURN(const AdminVolume opened, co_await AdminVolume::Open(runtime, device));
      co_return co_await GrowVolume(opened);
    }));
    volume.RefuseSectors({});
  }
  volume.RefuseSectors({Superblock::GetVolumeAddress().sector});
  for (int index = 0; index < 12; ++index) {
    ASSERT_OK(volume.world.Run(node->process, WriteRootFile(node->filesystem, fmt::to_string(index),
                                                            std::string(1 << 20, 'x'))));
  }
}

TEST_P(BackupTest, JoinThroughAnOutdatedBackupReusesNoIncarnation) {
  volume.RefuseSectors({volume.GetSuperblock().GetVolumeBackupAddress().sector});
  ExpectFiles({}, files);
  volume.RefuseSectors({record_sector});
  ExpectFiles(files);
}

TEST_P(BackupTest, JoinThroughTheBackupDoesNotReuseACorruptJournal) {
  ExpectFiles({}, files);
  volume.lun.GetStore().FlipBit(journal.sector, 0);
  volume.RefuseSectors({record_sector});
  ExpectFiles(files);
}

TEST_P(BackupTest, MaintenanceFlagExcludesAJoinThroughTheBackup) {
  const auto tool = volume.StartNode("tool");
  const AdminVolume opened = {tool->process, tool->device, superblock};
  MaintenanceLock lock(opened);
  tool->Run(lock.WaitUntilUnused());
  if (GetParam()) {
    tool->Run(tool->device.Register(1));
  }
  tool->Run(lock.Acquire({}));
  volume.RefuseSectors({record_sector});
  EXPECT_THAT(volume.MountAndRead(), FailsWithText(EBUSY, "in maintenance"));
}

TEST_P(BackupTest, NoSectorOrBlockOutsideFilesAndDirectoriesStopsTheVolume) {
  ASSERT_OK(volume.RunTool(
      [&](auto&... tool) { return FormatVolume(tool..., GetSweepFormatOptions()); }));
  ExpectFiles({}, files);
  const Superblock layout = volume.GetSuperblock();
  const VolumeView view(volume.lun.GetStore(), layout);
  std::set<SectorNumber> fixed_sectors;
  for (SectorNumber sector(0); sector < SectorNumber(volume.lun.GetStore().GetSectorCount());
       ++sector) {
    if (const auto image = view.ReadImage(sector);
        sector == kSuperblockSector || (image && image->allocation_id == 0)) {
      fixed_sectors.insert(sector);
    }
  }
  const auto faults = ListSectorAndBlockFaults(fixed_sectors);
  ASSERT_GT(faults.size(), kKeyRowCount * layout.slot_count);
  for (const std::set<SectorNumber>& sectors : faults) {
    SCOPED_TRACE(fmt::format("{} sectors from {}", sectors.size(), *sectors.begin()));
    TestVolume damaged(volume.lun.GetStore(), volume.lun.GetOptions());
    damaged.RefuseSectors(sectors);
    const Result<FileContents> actual = damaged.MountAndRead({{"new", "new"}});
    EXPECT_THAT(actual, Succeeds());
    EXPECT_EQ(actual.value_or(files), files);
  }
}

INSTANTIATE_TEST_SUITE_P(Fencing, BackupTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound::frozen
