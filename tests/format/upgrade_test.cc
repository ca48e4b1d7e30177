// Upgrades the full, crashed volumes that check_old_release.py made with released executables.
#include "format/key_records.h"
#include "format/reserved_records.h"
#include "format/root_mirror.h"
#include "format/sector_faults.h"
#include "format/slot_area.h"
#include "format/space_records.h"
#include "format/test_volume.h"
#include "tools/admin/convert_superblock.h"
#include "tools/eviction/eviction.h"

namespace diskbound::frozen {
namespace {

struct ReleaseImage {
  friend void PrintTo(const ReleaseImage& image, std::ostream* stream) { *stream << image.commit; }

  std::string_view commit;
  KeyTableLayout expected_layout;
};

class UpgradeTest : public testing::TestWithParam<ReleaseImage> {
 protected:
  // In both images, the node that was paused before its fsync.
  static constexpr SlotIndex kPausedSlot{3};
  // The images' nodes have no reservation keys, so nothing else fences them.
  static constexpr bool kWereHostsReset = true;

  static void ExpectOriginalFiles(TestVolume& volume) {
    Result<FileContents> files = volume.MountAndRead();
    ASSERT_THAT(files.map([](const FileContents&) {}), Succeeds());
    const std::string filler = std::move(files->at("filler"));
    EXPECT_GT(filler.size(), 1 << 20);
    EXPECT_TRUE(filler == std::string(filler.size(), 'f'));
    files->erase("filler");
    FileContents expected;
    for (int index = 0; index < 24; ++index) {
      const std::string name = fmt::format("tile-{}", index);
      expected[name] =
          fmt::format("{}", fmt::join(std::vector(size_t{100} * index, name + ';'), ""));
    }
    EXPECT_TRUE(*files == expected);
  }

  // A record's type, as an earlier release reads it.
  static uint8_t ReadStoredType(TestVolume& volume, SectorNumber sector) {
    return volume.lun.GetStore().ReadSector(sector)[kSectorSize - kRecordCapacity];
  }

  // The sectors of the records through which a process of format 1 joins, commits or takes over.
  std::set<SectorNumber> FindFormat1Records(TestVolume& volume) const {
    std::set<SectorNumber> sectors;
    const VolumeView view(volume.lun.GetStore(), old_superblock);
    for (SectorNumber sector(0); sector < GetSecondCopySector(old_superblock); ++sector) {
      const uint8_t type = ReadStoredType(volume, sector);
      if (((type >= 2 && type <= 4) || type == 16) && view.ReadImage(sector)) {
        sectors.insert(sector);
      }
    }
    return sectors;
  }

  void ExpectUsableByOldRelease(TestVolume& volume) {
    TestVolume original(image);
    EXPECT_EQ(volume.lun.GetStore().ReadSector(kSuperblockSector),
              image.ReadSector(kSuperblockSector));
    EXPECT_EQ(FindFormat1Records(volume), FindFormat1Records(original));
    EXPECT_FALSE(
        volume.ReadRecord<VolumeRecord>(Superblock::GetVolumeAddress()).value().is_in_maintenance);
  }

  // What an uninterrupted upgrade writes, without the checksums and nonces.
  std::map<SectorNumber, Bytes> RecordUpgrade() {
    TestVolume volume(image);
    std::map<SectorNumber, Bytes> contents;
    volume.lun.SetWriteObserver(
        [&](const LunCommand&, SectorNumber sector, std::span<const uint8_t> bytes) {
          contents[sector].assign(bytes.end() - kRecordCapacity, bytes.end());
        });
    EXPECT_THAT(volume.RunUpgrade(kWereHostsReset), Succeeds());
    // An interrupted tool that cannot be fenced stays listed there.
    contents.erase(kToolTableSector);
    // It can lag behind the last write until a node joins.
    contents.erase(volume.GetSuperblock().GetVolumeBackupAddress().sector);
    return contents;
  }
  static void ExpectContents(TestVolume& volume, const std::map<SectorNumber, Bytes>& contents) {
    for (const auto& [sector, expected] : contents) {
      const Sector bytes = volume.lun.GetStore().ReadSector(sector);
      ASSERT_EQ(Bytes(bytes.end() - kRecordCapacity, bytes.end()), expected) << "sector " << sector;
    }
  }

  [[nodiscard]] Superblock GetNewSuperblock() const {
    const VolumeView view(image, old_superblock);
    const auto record = view.ReadRecord<VolumeRecord>(Superblock::GetVolumeAddress());
    return ConvertSuperblock(old_superblock, record.value().next_incarnation).value();
  }

  // The sectors that no node can convert later.
  [[nodiscard]] std::set<SectorNumber> ListRequiredSectors() const {
    std::set<SectorNumber> sectors = {kSuperblockSector, kSuperblockCopySector,
                                      GetSecondCopySector(old_superblock)};
    for (const auto& [primary, mirror] : GetMirroredRecords(GetNewSuperblock())) {
      sectors.insert({primary.sector, mirror.sector});
    }
    return sectors;
  }

  [[nodiscard]] SectorNumber GetJournalSector(SlotIndex slot) const {
    const VolumeView view(image, old_superblock);
    return old_superblock
        .GetJournalAddress(
            view.ReadRecord<Slot>(Superblock::GetSlotAddress(slot)).value().incarnation)
        .sector;
  }

  const SectorStore image =
      LoadImage(fmt::format("{}/format/release-{}.img.gz", TEST_DIRECTORY, GetParam().commit));
  const Superblock old_superblock = DecodeSuperblock(image.ReadSector(kSuperblockSector)).value();
};

TEST_P(UpgradeTest, MountAndEvictNameTheCommandAndWriteNothing) {
  TestVolume volume(image);
  volume.lun.SetWriteObserver([](auto&&...) { ADD_FAILURE() << "a sector was written"; });
  const auto is_refused = FailsWithText(EPROTONOSUPPORT, "run `diskbound upgrade`");
  EXPECT_THAT(volume.MountAndRead(), is_refused);
  EXPECT_THAT(volume.RunTool([](auto&... tool) { return EvictNode(tool..., "paused"); }),
              is_refused);
}

TEST_P(UpgradeTest, KeepsFilesAndQuarantinesAndWritesOnlyBeforeTheDataArea) {
  TestVolume volume(image);
  const CheckReport before = volume.RunCheck();
  ASSERT_LT(before.free_block_count, before.capacity_block_count / 10);
  ASSERT_GT(before.quarantined_block_count, 0);
  ASSERT_GT(before.orphan_inode_count, 0);
  volume.lun.SetWriteObserver([&](const LunCommand& command, SectorNumber sector, auto) {
    EXPECT_EQ(command.kind, Command::Kind::kCompareAndWrite);
    EXPECT_LE(sector, GetSecondCopySector(old_superblock));
  });
  EXPECT_EQ(volume.RunUpgrade(kWereHostsReset).value().previous_version, 1);
  volume.lun.SetWriteObserver(nullptr);

  EXPECT_EQ(volume.GetSuperblock().key_table_layout, GetParam().expected_layout);
  const CheckReport after = volume.RunCheck();
  EXPECT_FALSE(after.NeedsRepair());
  EXPECT_THAT(after.missing_labels, testing::IsEmpty());
  EXPECT_EQ(after.quarantined_block_count,
            before.quarantined_block_count + before.pool_block_count);
  ExpectOriginalFiles(volume);
  volume.ExpectNoProblem();
}

TEST_P(UpgradeTest, LeavesNoRecordThroughWhichAnOldNodeCanAct) {
  TestVolume volume(image);
  ASSERT_THAT(FindFormat1Records(volume), testing::Contains(GetJournalSector(kPausedSlot)));
  ASSERT_OK(volume.RunUpgrade(kWereHostsReset));
  EXPECT_THAT(FindFormat1Records(volume), testing::IsEmpty());
  EXPECT_TRUE(volume.ReadRecord<Journal>({GetJournalSector(kPausedSlot)}).value().is_closed);
}

TEST_P(UpgradeTest, EverySlotGetsAnEmptyRecordInEveryKeyRow) {
  TestVolume volume(image);
  ASSERT_OK(volume.RunUpgrade(kWereHostsReset));
  const Superblock superblock = volume.GetSuperblock();
  for (uint32_t row = 0; row < kKeyRowCount; ++row) {
    for (const SlotIndex slot : old_superblock.GetSlotIndexes()) {
      ASSERT_EQ(volume.ReadRecord<KeyList>(superblock.GetKeyAddress(row, slot)), KeyList());
    }
  }
}

TEST_P(UpgradeTest, WritesNothingToACurrentVolume) {
  TestVolume volume(image);
  ASSERT_OK(volume.RunUpgrade(kWereHostsReset));
  volume.lun.SetWriteObserver([](auto&&...) { ADD_FAILURE() << "a sector was written"; });
  EXPECT_EQ(volume.RunUpgrade(kWereHostsReset).value().previous_version, kFormatVersion);
}

// The command at which the first upgrade stops lands before, during or after the second upgrade, or
// the first upgrade resumes afterwards.
TEST_P(UpgradeTest, SecondUpgradeFinishesAfterACrashAtAnyCommand) {
  const std::map<SectorNumber, Bytes> expected = RecordUpgrade();
  for (uint64_t count = 0; !HasFailure(); ++count) {
    SCOPED_TRACE(count);
    TestVolume volume(image, {.has_reservations = count % 8 >= 4});
    const auto first = volume.StartNode("first");
    const auto result = volume.world.Start(
        first->process, UpgradeVolume(first->process, first->device, kWereHostsReset));
    if (!volume.PauseAfterCommands(*first, count, result, /*counts_reads=*/true)) {
      EXPECT_GT(count, expected.size());
      break;
    }
    const uint64_t variant = count % 4;
    if (variant != 3) {
      first->process.Crash();
    }
    if (volume.ReadRecord<VolumeRecord>(Superblock::GetVolumeAddress()).value().format_version !=
        kFormatVersion) {
      EXPECT_THAT(volume.MountAndRead().error().ToString(),
                  testing::HasSubstr("`diskbound upgrade`"));
    }
    if (variant == 0) {
      volume.lun.ReleaseHeldCommands();
      volume.world.RunFor(std::chrono::seconds(1));
    }
    const uint64_t release_id = volume.lun.GetCommandCount() + count;
    volume.lun.SetInterceptor([&](const LunCommand& command, CommandPlan&) {
      if (variant == 1 && command.id == release_id) {
        volume.world.Schedule({}, [&] { volume.lun.ReleaseHeldCommands(); });
      }
    });
    // A delayed command that lands while the second upgrade watches the volume looks like a user.
    bool has_late_write = false;
    volume.lun.SetWriteObserver([&](const LunCommand& command, auto...) {
      has_late_write |= command.process == &first->process;
    });
    const Result<UpgradeReport> second = volume.RunUpgrade(kWereHostsReset);
    ASSERT_OK(has_late_write && HasErrorCode(second, EBUSY) ? volume.RunUpgrade(kWereHostsReset)
                                                            : second);
    volume.lun.Heal();
    if (variant == 3) {
      first->process.Resume();
    }
    volume.world.RunFor(std::chrono::minutes(1));
    ExpectContents(volume, expected);
  }
}

TEST_P(UpgradeTest, DelayedSuperblockWriteDuringTheNextUpgradeIsHarmless) {
  TestVolume volume(image);
  int held_count = 0;
  volume.lun.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    if (command.sector == kSuperblockSector && command.kind == Command::Kind::kCompareAndWrite &&
        command.data != command.expected) {
      plan.is_held = held_count++ == 0;
      plan.request_delay = std::chrono::seconds(1);
    }
  });
  const auto first = volume.StartNode("first");
  volume.world.Start(first->process, UpgradeVolume(first->process, first->device, kWereHostsReset));
  ASSERT_TRUE(volume.world.RunUntil([&] { return held_count == 1; }, std::chrono::hours(1)));
  first->process.Crash();
  const auto second = volume.StartNode("second");
  const auto result = volume.world.Start(
      second->process, UpgradeVolume(second->process, second->device, kWereHostsReset));
  ASSERT_TRUE(volume.world.RunUntil([&] { return held_count == 2; }, std::chrono::hours(1)));
  volume.lun.ReleaseHeldCommands();
  volume.world.RunFor(std::chrono::minutes(1));
  ASSERT_OK(result->value());
  ExpectOriginalFiles(volume);
}

TEST_P(UpgradeTest, KeepsTheFlagOfAnInterruptedRepair) {
  TestVolume volume(image);
  volume.EditRecord<VolumeRecord>(Superblock::GetVolumeAddress(),
                                  [](VolumeRecord& record) { record.is_in_maintenance = true; });
  EXPECT_THAT(volume.RunUpgrade(kWereHostsReset), FailsWithText(EUCLEAN, "fsck --repair"));
  EXPECT_TRUE(volume.RunCheck().is_in_maintenance);
  ASSERT_OK(volume.RunRepair());
  ExpectUsableByOldRelease(volume);
  ASSERT_OK(volume.RunUpgrade(kWereHostsReset));
  ExpectOriginalFiles(volume);
}

TEST_P(UpgradeTest, FullThinPoolLeavesAVolumeThatOneReleaseMounts) {
  for (const auto& [sector, contents] : RecordUpgrade()) {
    SCOPED_TRACE(sector);
    TestVolume volume(image);
    volume.RefuseSectors({sector}, /*refuses_reads=*/false, IoStatus::kNoSpace);
    if (const Result<UpgradeReport> report = volume.RunUpgrade(kWereHostsReset)) {
      const auto node = volume.StartNode("node");
      EXPECT_THAT(volume.world.Run(node->process, node->filesystem.Mount()), Succeeds());
    } else {
      EXPECT_THAT(report, FailsWithText(ENOSPC, "thin pool"));
      ExpectUsableByOldRelease(volume);
    }
  }
}

TEST_P(UpgradeTest, SkipsARefusedSectorThatMayWorkAgainLater) {
  TestVolume upgraded(image);
  ASSERT_OK(upgraded.RunUpgrade(kWereHostsReset));
  const Superblock superblock = upgraded.GetSuperblock();
  for (const SectorNumber sector :
       {Superblock::GetSlotAddress(SlotIndex(4)).sector,
        Superblock::GetSlotAddress(kPausedSlot).sector, GetJournalSector(SlotIndex(0)),
        superblock.GetJournalBackupAddress(kFirstIncarnation).value().sector,
        superblock.GetKeyAddress(0, SlotIndex(4)).sector}) {
    for (const bool refuses_reads : {false, true}) {
      SCOPED_TRACE(fmt::format("sector {}, refuses_reads {}", sector, refuses_reads));
      TestVolume volume(image);
      volume.RefuseSectors({sector}, refuses_reads);
      const Result<UpgradeReport> report = volume.RunUpgrade(kWereHostsReset);
      ASSERT_OK(report);
      EXPECT_THAT(report->skipped_sectors, testing::ElementsAre(sector));
      // Format 1 has no other copy of a journal.
      if (sector != GetJournalSector(SlotIndex(0)) || !refuses_reads) {
        ExpectOriginalFiles(volume);
      }
      volume.RefuseSectors({});
      ExpectOriginalFiles(volume);
      EXPECT_TRUE(volume.RunRepair().value().after.IsClean());
    }
  }
}

TEST_P(UpgradeTest, SkipsNoSuperblockAndNoRecordOfTheRoot) {
  for (const SectorNumber sector : ListRequiredSectors()) {
    for (const bool refuses_reads : {false, true}) {
      SCOPED_TRACE(fmt::format("sector {}, refuses_reads {}", sector, refuses_reads));
      TestVolume volume(image);
      volume.RefuseSectors({sector}, refuses_reads);
      ASSERT_THAT(volume.RunUpgrade(kWereHostsReset),
                  FailsWithText(EIO, fmt::format("sector {}:", sector)));
      ExpectUsableByOldRelease(volume);
      volume.RefuseSectors({});
      ASSERT_OK(volume.RunUpgrade(kWereHostsReset));
      volume.ExpectNoProblem();
      EXPECT_THAT(volume.RunCheck().missing_labels, testing::IsEmpty());
    }
  }
}

// An earlier release's upgrade could skip a copy.
TEST_P(UpgradeTest, RepairRestoresNoSuperblockOfThePreviousFormat) {
  TestVolume volume(image);
  ASSERT_OK(volume.RunUpgrade(kWereHostsReset));
  const auto damage_superblocks = [&](std::initializer_list<SectorNumber> outdated_sectors) {
    volume.lun.GetStore().Write(kSuperblockSector, Sector());
    for (const SectorNumber sector : outdated_sectors) {
      volume.lun.GetStore().Write(sector, image.ReadSector(kSuperblockSector));
    }
  };
  damage_superblocks({kSuperblockCopySector});
  ASSERT_OK(volume.RunRepair());
  ExpectOriginalFiles(volume);
  damage_superblocks({kSuperblockCopySector, GetSecondCopySector(old_superblock)});
  volume.lun.SetWriteObserver([](auto&&...) { ADD_FAILURE() << "a sector was written"; });
  EXPECT_THAT(volume.RunRepair(), FailsWithText(EUCLEAN, "format version"));
}

TEST_P(UpgradeTest, NoOtherUnreadableSectorOrBlockPreventsIt) {
  std::set<SectorNumber> sectors = {kToolTableSector,
                                    GetNewSuperblock().GetVolumeBackupAddress().sector};
  // The upgrade touches no other sector.
  for (const auto& [sector, contents] : RecordUpgrade()) {
    sectors.insert(sector);
  }
  const SectorNumber record_sector = Superblock::GetVolumeAddress().sector;
  for (const std::set<SectorNumber>& fault : ListSectorAndBlockFaults(sectors)) {
    SCOPED_TRACE(fmt::format("{} sectors from {}", fault.size(), *fault.begin()));
    TestVolume volume(image);
    volume.RefuseSectors(fault);
    if (fault.contains(record_sector)) {
      // Format 1 has no other copy, so no release mounts this volume before the runbook's repair.
      EXPECT_THAT(volume.RunUpgrade(kWereHostsReset),
                  FailsWithText(EUCLEAN, "cannot read sector 8"));
      volume.RefuseSectors({});
      volume.lun.GetStore().Write(record_sector, Sector());
      ASSERT_OK(volume.RunRepair());
    } else if (std::ranges::any_of(ListRequiredSectors(),
                                   [&](SectorNumber sector) { return fault.contains(sector); })) {
      EXPECT_THAT(volume.RunUpgrade(kWereHostsReset), FailsWithText(EIO, "cannot read"));
      ExpectUsableByOldRelease(volume);
      volume.RefuseSectors({});
    }
    ASSERT_OK(volume.RunUpgrade(kWereHostsReset));
    // Format 1 also has no other copy of a journal, and in these images one block holds all slots.
    volume.RefuseSectors({});
    ExpectOriginalFiles(volume);
  }
}

TEST_P(UpgradeTest, UnreadableJournalOfAPausedNodeNeedsAResetOfItsHost) {
  TestVolume volume(image);
  volume.RefuseSectors({GetJournalSector(kPausedSlot)});
  EXPECT_THAT(volume.RunUpgrade(/*were_hosts_reset=*/false),
              FailsWithText(EPERM, "--hosts-were-reset"));
  ExpectUsableByOldRelease(volume);
  ASSERT_OK(volume.RunUpgrade(kWereHostsReset));
  volume.RefuseSectors({});
  ExpectOriginalFiles(volume);
  volume.ExpectNoProblem();
}

TEST_P(UpgradeTest, UnreadableOrInvalidVolumeRecordNeedsARepair) {
  TestVolume volume(image);
  const SectorNumber sector = Superblock::GetVolumeAddress().sector;
  volume.RefuseSectors({sector});
  EXPECT_THAT(volume.RunUpgrade(kWereHostsReset),
              FailsWithText(EUCLEAN, "run `diskbound fsck --repair` first"));
  volume.RefuseSectors({});
  volume.lun.GetStore().FlipBit(sector, 0);
  EXPECT_THAT(volume.RunUpgrade(kWereHostsReset),
              FailsWithText(EUCLEAN, "run `diskbound fsck --repair` first"));
  ASSERT_OK(volume.RunRepair());
  ASSERT_OK(volume.RunUpgrade(kWereHostsReset));
  ExpectOriginalFiles(volume);
}

TEST_P(UpgradeTest, RepairBeforeItWritesOnlyRecordsOfThePreviousFormat) {
  constexpr uint8_t kLastFormat1Type = 17;
  TestVolume volume(image);
  const SectorNumber record_sector = Superblock::GetVolumeAddress().sector;
  // The loss of the largest file leaves room for lost+found.
  const VolumeView view(image, old_superblock);
  for (BlockNumber block = old_superblock.GetFirstBlock(0);
       GetFirstSector(block) < SectorNumber(image.GetSectorCount()); ++block) {
    const auto record = view.ReadImage(GetFirstSector(block));
    if (record && DecodeBody<Inode>(record->body).value_or(Inode()).size > 1 << 20) {
      volume.lun.GetStore().Write(GetFirstSector(block), Sector());
    }
  }
  volume.lun.SetWriteObserver([&](const LunCommand&, SectorNumber sector, auto bytes) {
    if (DecodeRecord(CopySector(bytes), old_superblock.volume_key, sector)) {
      EXPECT_LE(bytes[kSectorSize - kRecordCapacity], kLastFormat1Type) << "sector " << sector;
    }
  });
  ASSERT_OK(volume.RunRepair());
  for (const SectorNumber sector :
       {record_sector, old_superblock.GetRootInode().GetAddress(kRootBucketIndex).sector}) {
    volume.lun.GetStore().Write(sector, Sector());
  }
  // These names do not fit into one bucket.
  EXPECT_EQ(volume.RunRepair().value().salvaged_inode_count, 24);
  volume.ExpectNoProblem();
}

TEST_P(UpgradeTest, FilesSurviveTheLossOfEveryOldJournal) {
  TestVolume volume(image);
  ASSERT_OK(volume.RunUpgrade(kWereHostsReset));
  const VolumeRecord record =
      volume.ReadRecord<VolumeRecord>(Superblock::GetVolumeAddress()).value();
  for (Incarnation number = kFirstIncarnation; number < record.next_incarnation; ++number) {
    volume.lun.GetStore().FlipBit(old_superblock.GetJournalAddress(number).sector, 0);
  }
  ExpectOriginalFiles(volume);
  EXPECT_TRUE(volume.RunRepair().value().after.IsClean());
  ExpectOriginalFiles(volume);
}

INSTANTIATE_TEST_SUITE_P(Releases, UpgradeTest,
                         testing::Values(ReleaseImage{"3cc2a31", KeyTableLayout::kInSlotAreas},
                                         ReleaseImage{"6eb1039", KeyTableLayout::kContiguous}),
                         testing::PrintToStringParamName());

class Format2UpgradeTest : public testing::Test {
 protected:
  // Succeeds if a new node finds a file of the image.
  static Status MountAndLookUp(TestVolume& volume) {
    const auto node = volume.StartNode("reader");
    RETURN_IF_ERROR(volume.world.Run(node->process, node->filesystem.Mount()));
    const Credentials caller;
    const EntryName entry = {node->filesystem.GetSuperblock().GetRootInode(), "large"};
    RETURN_IF_ERROR(volume.world.Run(node->process, node->filesystem.Lookup(caller, entry)));
    return volume.world.Run(node->process, node->filesystem.Unmount());
  }

  const SectorStore image = LoadImage(fmt::format("{}/format/version2.img.gz", TEST_DIRECTORY));
};

TEST_F(Format2UpgradeTest, VolumeGainsItsBackupsAfterACrashAtAnyWrite) {
  bool is_interrupted = true;
  for (uint64_t count = 0; is_interrupted && !HasFailure(); ++count) {
    SCOPED_TRACE(count);
    TestVolume volume(image);
    const auto first = volume.StartNode("first");
    const auto result = volume.world.Start(
        first->process, UpgradeVolume(first->process, first->device, /*were_hosts_reset=*/true));
    is_interrupted = volume.PauseAfterCommands(*first, count, result, /*counts_reads=*/false);
    first->process.Crash();
    volume.lun.ReleaseHeldCommands();
    volume.world.RunFor(std::chrono::seconds(1));
    ASSERT_OK(volume.RunUpgrade(/*were_hosts_reset=*/true));
    const CheckReport report = volume.RunCheck();
    EXPECT_FALSE(report.NeedsRepair());
    EXPECT_THAT(report.missing_labels, testing::IsEmpty());
    const Superblock superblock = volume.GetSuperblock();
    for (const SlotIndex slot : superblock.GetSlotIndexes()) {
      EXPECT_TRUE(volume.ReadRecord<SlotBackup>(GetSlotBackupAddress(superblock, slot)));
    }
    for (const RecordAddress address : GetEpochAddresses(superblock)) {
      EXPECT_TRUE(volume.ReadRecord<EpochRecord>(address));
    }
    ASSERT_OK(MountAndLookUp(volume));
    const auto first_strip = MakeIndexRange<SectorNumber>(kSuperblockCopySector.GetValue());
    volume.RefuseSectors({first_strip.begin(), first_strip.end()});
    ASSERT_OK(MountAndLookUp(volume));
  }
}

TEST_F(Format2UpgradeTest, DamagedRootKeepsItsMirror) {
  TestVolume volume(image);
  for (const MirroredRecord& record : GetMirroredRecords(volume.GetSuperblock())) {
    volume.lun.GetStore().FlipBit(record.primary.sector, 0);
  }
  ASSERT_OK(volume.RunUpgrade(/*were_hosts_reset=*/true));
  EXPECT_THAT(MountAndLookUp(volume), Succeeds());
}

TEST_F(Format2UpgradeTest, FailureAfterTheFirstSuperblockNeverClearsTheFlag) {
  TestVolume volume(image);
  // The first write is the trial.
  int write_count = 0;
  volume.lun.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.sector == kSuperblockCopySector &&
                      command.kind != Command::Kind::kRead && ++write_count > 1;
  });
  for (int run = 0; run < 2; ++run) {
    ASSERT_THAT(volume.RunUpgrade(/*were_hosts_reset=*/true), FailsWithText(EIO, "sector 128"));
    EXPECT_TRUE(
        volume.ReadRecord<VolumeRecord>(Superblock::GetVolumeAddress()).value().is_in_maintenance);
  }
}

TEST(KeyTableLayoutTest, RunsCoverEachSlotOnceAndOverlapNoOtherRecord) {
  for (const KeyTableLayout layout : {KeyTableLayout::kContiguous, KeyTableLayout::kInSlotAreas}) {
    for (const uint32_t slot_count : {1, 5, 33, 256}) {
      const Superblock superblock = {.slot_count = slot_count,
                                     .region_capacity = 1,
                                     .journal_capacity = 8,
                                     .key_table_layout = layout};
      std::set<SectorNumber> sectors = {GetSecondCopySector(superblock),
                                        superblock.GetRegionAddress(0).sector,
                                        superblock.GetJournalTableEnd() - 1};
      for (const SlotIndex slot : superblock.GetSlotIndexes()) {
        sectors.insert(superblock.GetAdoptionMarkerAddress(slot).sector - 1);
        sectors.insert(
            superblock.GetOpenListAddress(slot, superblock.open_record_count - 1).sector);
      }
      for (uint32_t row = 0; row < kKeyRowCount; ++row) {
        SlotIndex slot(0);
        for (const KeyRowRun& run : superblock.GetKeyRowRuns(row)) {
          ASSERT_EQ(run.first_slot, slot);
          ASSERT_TRUE(layout == KeyTableLayout::kInSlotAreas || run.slot_count == slot_count);
          for (uint32_t offset = 0; offset < run.slot_count; ++offset, ++slot) {
            ASSERT_EQ(superblock.GetKeyAddress(row, slot).sector, run.sector + offset);
            ASSERT_TRUE(sectors.insert(run.sector + offset).second);
          }
        }
        ASSERT_EQ(slot.GetValue(), slot_count);
      }
      EXPECT_EQ(*sectors.rbegin(), GetSecondCopySector(superblock));
    }
  }
}

// This release in the role of the previous one.
class NextUpgradeTest : public FencingModeTest {
 protected:
  static void SetVersion(TestVolume& volume, uint32_t version) {
    volume.EditRecord<VolumeRecord>(Superblock::GetVolumeAddress(),
                                    [&](VolumeRecord& record) { record.format_version = version; });
  }
};

TEST_P(NextUpgradeTest, RefusesAMountedVolume) {
  TestVolume volume(GetParam());
  const auto node = volume.StartNode("node");
  node->Run(node->filesystem.Mount());
  SetVersion(volume, kFormatVersion - 1);
  EXPECT_THAT(volume.RunUpgrade(), FailsWithText(EBUSY, "in use"));
  node->Run(WriteRootFile(node->filesystem, "file", "contents"));
}

// Even an aborted intent of a previous release drops the fields that it does not know.
TEST_P(NextUpgradeTest, FencesAPausedNodeOrChangesNothing) {
  TestVolume volume(GetParam());
  const auto node = volume.StartNode("node");
  node->Run(node->filesystem.Mount());
  node->Run(WriteRootFile(node->filesystem, "old", "old"));
  const auto result =
      volume.world.Start(node->process, WriteRootFile(node->filesystem, "new", "new"));
  ASSERT_TRUE(volume.PauseAfterCommands(*node, 0, result, /*counts_reads=*/false));
  volume.world.RunFor(std::chrono::seconds(1));
  SetVersion(volume, kFormatVersion - 1);
  int write_count = 0;
  volume.lun.SetWriteObserver([&](auto&&...) { ++write_count; });
  const Result<UpgradeReport> report = volume.RunUpgrade(/*were_hosts_reset=*/false);
  if (!GetParam()) {
    EXPECT_THAT(report, FailsWithText(EPERM, "\"node\" in slot 0"));
    EXPECT_EQ(write_count, 0);
    return;
  }
  ASSERT_OK(report);
  write_count = 0;
  volume.lun.Heal();
  volume.world.RunFor(std::chrono::seconds(1));
  EXPECT_EQ(write_count, 0);
  const auto successor = volume.StartNode("successor");
  successor->Run(successor->filesystem.Mount());
  volume.world.RunFor(2 * volume.GetSuperblock().lease_period);
  EXPECT_EQ(volume.RunCheck().quarantined_block_count, 0);
}

class FreedSlotTest : public NextUpgradeTest {};

// Leaves slot 0 as releases up to 0.2.0 do after the takeover of an unfenced node without a pool.
void FreeSlotWithoutFencing(TestVolume& volume) {
  const Superblock superblock = volume.GetSuperblock();
  volume.EditRecord<Slot>(Superblock::GetSlotAddress(SlotIndex(0)),
                          [](Slot& slot) { slot.state = SlotState::kFree; });
  volume.EditRecord<Journal>(superblock.GetJournalAddress(kFirstIncarnation),
                             [](Journal& journal) { journal.is_closed = true; });
}

Status FormatAgain(TestVolume& volume, bool were_hosts_reset = false) {
  FormatOptions options = {.slot_count = 4, .journal_capacity = 64};
  options.force = true;
  options.were_hosts_reset = were_hosts_reset;
  return volume.RunTool([&](auto&... tool) { return FormatVolume(tool..., options); });
}

// Bugs 123 and 216.
TEST_F(FreedSlotTest, ToolsTrustNoFreeSlotOfAnEarlierFormatWithoutReservations) {
  for (const bool is_slot_reused : {false, true}) {
    TestVolume volume(/*has_reservations=*/false);
    const auto node = volume.StartNode("node");
    node->Run(node->filesystem.Mount());
    node->process.Pause();
    FreeSlotWithoutFencing(volume);
    if (is_slot_reused) {
      ASSERT_OK(volume.MountAndRead());
    }
    SetVersion(volume, 2);
    TestVolume copy(volume.lun.GetStore(), {.has_reservations = false});
    EXPECT_THAT(FormatAgain(copy), FailsWithText(EPERM, "--hosts-were-reset"));
    EXPECT_THAT(FormatAgain(copy, /*were_hosts_reset=*/true), Succeeds());
    EXPECT_THAT(volume.RunUpgrade(), FailsWithText(EPERM, "--hosts-were-reset"));
    EXPECT_THAT(volume.RunUpgrade(/*were_hosts_reset=*/true), Succeeds());
    EXPECT_THAT(FormatAgain(volume), Succeeds());
  }
}

TEST_P(NextUpgradeTest, PreemptionOutlastsAFailedRunAndAnUnreadableJournal) {
  TestVolume volume(GetParam());
  const auto node = volume.StartNode("node");
  node->Run(node->filesystem.Mount());
  node->process.Pause();
  SetVersion(volume, kFormatVersion - 1);
  if (!GetParam()) {
    EXPECT_TRUE(HasErrorCode(volume.RunUpgrade(), EPERM));
    return;
  }
  // The first write of the superblock is the trial.
  int write_count = 0;
  volume.lun.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.sector == kSuperblockSector && command.kind != Command::Kind::kRead &&
                      ++write_count > 1;
  });
  ASSERT_THAT(volume.RunUpgrade(), FailsWithText(EIO, "sector 0"));
  // A second preemption of the key would prove nothing on SCSI.
  const Slot slot = volume.ReadRecord<Slot>(Superblock::GetSlotAddress(SlotIndex(0))).value();
  EXPECT_TRUE(slot.is_quiescent);
  volume.RefuseSectors({volume.GetSuperblock().GetJournalAddress(slot.incarnation).sector});
  EXPECT_THAT(volume.RunUpgrade(), Succeeds());
}

TEST_P(NextUpgradeTest, NodeThatIsPausedAtAnyWriteCommitsNothingAfterwards) {
  for (uint64_t count = 0; !HasFailure(); ++count) {
    SCOPED_TRACE(count);
    TestVolume volume(GetParam());
    // The join recovers this predecessor by transactions, before it claims a slot.
    SimulatedMachine& machine = volume.world.AddMachine();
    TestNode predecessor(volume.world, volume.lun, machine, "node");
    predecessor.Run(predecessor.filesystem.Mount());
    predecessor.Run(WriteRootFile(predecessor.filesystem, "old", "old"));
    predecessor.process.Crash();
    TestNode node(volume.world, volume.lun, machine, "node");
    const auto result =
        volume.world.Start(node.process, RunMountCycle(node.filesystem, {{"new", "new"}}));
    if (!volume.PauseAfterCommands(node, count, result, /*counts_reads=*/false)) {
      EXPECT_THAT(result->value(), Succeeds());
      break;
    }
    SetVersion(volume, kFormatVersion - 1);
    const Result<UpgradeReport> report = volume.RunUpgrade();
    ASSERT_OK(HasErrorCode(report, EPERM) ? volume.RunUpgrade(/*were_hosts_reset=*/true) : report);
    SetVersion(volume, kFormatVersion + 1);
    const Superblock superblock = volume.GetSuperblock();
    volume.lun.SetWriteObserver(
        [&](const LunCommand&, SectorNumber sector, std::span<const uint8_t> bytes) {
          const auto image = DecodeRecord(CopySector(bytes), superblock.volume_key, sector);
          const auto journal = image ? DecodeBody<Journal>(image->body) : std::nullopt;
          EXPECT_EQ(journal.value_or(Journal()).last_sequence, 0);
        });
    volume.lun.Heal();
    node.process.Resume();
    volume.world.RunFor(3 * superblock.GetHeartbeatInterval());
  }
}

INSTANTIATE_TEST_SUITE_P(Fencing, NextUpgradeTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound::frozen
