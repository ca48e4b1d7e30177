#include "tools/fsck/repair.h"

#include "format/name_hash.h"
#include "support/reserving_device.h"
#include "support/run_diskbound.h"
#include "tools/admin/labels.h"
#include "tools/admin/maintenance.h"
#include "tools/fsck/block_set.h"
#include "unit/tools/fsck/damage_cases.h"

namespace diskbound {
namespace {

using testing::ElementsAre;

Result<RepairReport> RunRepair(VolumeBuilder& volume) {
  return volume.runtime.Run(RepairVolume(volume.runtime, volume.device, {.verify_data = true},
                                         /*were_hosts_reset=*/true));
}

void ExpectRepaired(SampleVolume& volume, const std::map<std::string, Bytes>& original_files,
                    size_t lost_file_count) {
  const CheckReport report = volume.Check();
  ASSERT_EQ(FormatProblems(report), "");
  EXPECT_FALSE(report.is_in_maintenance);
  EXPECT_THAT(report.quarantined_runs.at(volume.quarantined),
              ElementsAre(BlockRun{volume.quarantined_block, 20}));
  std::set<Bytes> missing_contents;
  for (const auto& [path, contents] : original_files) {
    missing_contents.insert(contents);
  }
  for (const auto& [path, contents] : volume.ReadAllFiles()) {
    missing_contents.erase(contents);
    if (const auto original = original_files.find(path); original != original_files.end()) {
      EXPECT_TRUE(original->second == contents) << path << " kept its name with other contents";
    }
  }
  EXPECT_EQ(missing_contents.size(), lost_file_count);
}

class RepairedDamageTest : public testing::TestWithParam<DamageCase> {};

TEST_P(RepairedDamageTest, LeavesCleanVolumeAndKeepsIntactFiles) {
  SampleVolume volume;
  const auto files = volume.ReadAllFiles();
  GetParam().inject(volume);
  const Result<RepairReport> report = RunRepair(volume);
  ASSERT_THAT(report, Succeeds());
  EXPECT_EQ(GetProblemTypes(report->before), GetParam().expected_types);
  EXPECT_EQ(FormatProblems(report->after), "");
  ExpectRepaired(volume, files, GetParam().lost_file_count);
}

INSTANTIATE_TEST_SUITE_P(Repair, RepairedDamageTest, testing::ValuesIn(GetDamageCases()),
                         testing::PrintToStringParamName());

TEST(RepairLinkCountTest, FileThatHasLostAnEntryIdentifiesItsOtherOne) {
  SampleVolume volume;
  volume.EditInode(volume.file, [](Inode& inode) {
    inode.link_count = 2;
    inode.identifies_entry = true;
  });
  ASSERT_THAT(RunRepair(volume), Succeeds());
  const Inode inode = volume.GetInode(volume.file);
  const NameHash hash("file", volume.superblock.volume_key);
  EXPECT_EQ(inode.link_count, 1);
  EXPECT_EQ(inode.parent, volume.inner);
  EXPECT_EQ(inode.name_hash, hash.GetLowBits(HashInput::kName));
  EXPECT_EQ(inode.stem_hash, hash.GetLowBits(HashInput::kStem));
}

TEST(RepairPoolTest, FreesDamagedPoolOnlyIfItsNodeCannotWrite) {
  for (const bool has_valid_checksum : {false, true}) {
    SampleVolume volume;
    const RecordAddress address = volume.superblock.GetPoolAddress(SampleVolume::kLiveSlot, 0);
    volume.Edit<PoolRecord>(address, [](PoolRecord& pool) { pool.group = 99; });
    if (!has_valid_checksum) {
      volume.FlipBit(address.sector);
    }
    volume.Edit<Slot>(Superblock::GetSlotAddress(SampleVolume::kLiveSlot),
                      [](Slot& slot) { slot.reservation_key = 77; });
    const auto sectors = volume.device.sectors;
    EXPECT_TRUE(
        HasErrorCode(volume.runtime.Run(RepairVolume(volume.runtime, volume.device)), EPERM));
    EXPECT_TRUE(sectors == volume.device.sectors);

    ReservingDevice keyless(volume.device);
    keyless.preemption_status = MakeError(ErrorKind::kKeyAlreadyRemoved);
    EXPECT_TRUE(HasErrorCode(volume.runtime.Run(RepairVolume(volume.runtime, keyless)), EPERM));
    EXPECT_EQ(volume.device.GetSector(address.sector), sectors.at(address.sector));

    ReservingDevice reserved(volume.device);
    ASSERT_THAT(volume.runtime.Run(RepairVolume(volume.runtime, reserved)), Succeeds());
    EXPECT_THAT(reserved.preempted_keys, ElementsAre(77));
    EXPECT_EQ(FormatProblems(volume.Check()), "");
  }
}

TEST(RepairInterruptionTest, SecondRunFinishesAfterAnyWrite) {
  bool is_finished = false;
  int write_limit = 0;
  for (; !is_finished; ++write_limit) {
    SCOPED_TRACE(write_limit);
    SampleVolume volume;
    const auto files = volume.ReadAllFiles();
    volume.FlipBit(kSuperblockSector);
    volume.FlipBit(volume.outer.GetAddress(kRootBucketIndex).sector);
    volume.FlipBit(volume.superblock.GetGroupAddress(0).sector);
    volume.FlipBit(GetFirstSector(volume.GetInode(volume.scene).extents[1].block));
    volume.FlipBit(volume.orphan_queue.sector);
    int write_count = 0;
    volume.device.intercept = [&](const Command& command) -> std::optional<IoStatus> {
      EXPECT_NE(command.kind, Command::Kind::kWrite);
      const bool is_refused = command.kind != Command::Kind::kRead && ++write_count > write_limit;
      return is_refused ? std::optional(IoStatus::kFailed) : std::nullopt;
    };
    is_finished = RunRepair(volume).has_value();
    volume.device.intercept = nullptr;
    // The first write lists the repair in the tool table.
    EXPECT_EQ(volume.Check().is_in_maintenance, !is_finished && write_limit > 1);
    ASSERT_THAT(RunRepair(volume), Succeeds());
    ASSERT_NO_FATAL_FAILURE(ExpectRepaired(volume, files, 1));
  }
  EXPECT_GT(write_limit, 20);
}

class RepairFuzzTest : public testing::TestWithParam<int> {};

TEST_P(RepairFuzzTest, ConvergesAfterRandomDamageWithValidChecksums) {
  constexpr int kSeedCount = 50;
  int damaged_count = 0;
  for (int seed = GetParam() * kSeedCount; seed < (GetParam() + 1) * kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    SampleVolume volume(seed);
    MutateRecords(volume, random, 1 + seed % 40);
    const Result<RepairReport> report = volume.runtime.Run(
        RepairVolume(volume.runtime, volume.device, {}, /*were_hosts_reset=*/true));
    ASSERT_THAT(report, Succeeds());
    ASSERT_EQ(FormatProblems(report->after), "") << FormatProblems(report->before);
    damaged_count += report->before.IsClean() ? 0 : 1;
  }
  EXPECT_GT(damaged_count, kSeedCount / 2);
}

INSTANTIATE_TEST_SUITE_P(Repair, RepairFuzzTest, testing::Range(0, 4));

class RepairTest : public testing::Test, public SampleVolume {
 protected:
  void ExpectRefusal(int error_code) {
    device.intercept = [previous = device.intercept](const Command& command) {
      EXPECT_EQ(command.kind, Command::Kind::kRead);
      return previous ? previous(command) : std::nullopt;
    };
    EXPECT_TRUE(HasErrorCode(RunRepair(*this), error_code));
  }
};

TEST_F(RepairTest, WritesNothingToCleanVolume) {
  const auto sectors = device.sectors;
  EXPECT_THAT(RunRepair(*this), Succeeds());
  EXPECT_TRUE(sectors == device.sectors);
}

TEST_F(RepairTest, RefusesVolumeWithHeartbeats) {
  Allocate(1);
  StartHeartbeats(kLiveSlot);
  ExpectRefusal(EBUSY);
}

TEST_F(RepairTest, RefusesUnreadableMetadata) {
  device.intercept = [&](const Command& command) {
    return command.sector == file.GetAddress().sector ? std::optional(IoStatus::kFailed)
                                                      : std::nullopt;
  };
  ExpectRefusal(EIO);
}

TEST_F(RepairTest, RefusesDeviceThatSomethingElseHasFormatted) {
  for (SectorNumber sector(0); sector < SectorNumber(34); ++sector) {
    device.sectors[sector].fill('x');
  }
  ExpectRefusal(EMEDIUMTYPE);
  // LVM and ext4 leave sector 0 zero.
  device.sectors.erase(kSuperblockSector);
  ExpectRefusal(EMEDIUMTYPE);
  device.intercept = nullptr;
  for (SectorNumber sector(0); sector < SectorNumber(kSectorsPerBlock); ++sector) {
    device.sectors.erase(sector);
  }
  EXPECT_EQ(FormatProblems(RunRepair(*this).value().after), "");
}

TEST_F(RepairTest, FencesPausedNodeAndQuarantinesItsPool) {
  const RecordAddress slot_address = Superblock::GetSlotAddress(kLiveSlot);
  Edit<Slot>(slot_address, [](Slot& slot) { slot.reservation_key = 77; });
  Allocate(1);
  ReservingDevice reserved(device);
  const RepairReport report = runtime.Run(RepairVolume(runtime, reserved)).value();
  EXPECT_THAT(reserved.preempted_keys, ElementsAre(77));
  EXPECT_EQ(reserved.key, 0);
  EXPECT_TRUE(Get<Journal>(superblock.GetJournalAddress(live)).is_closed);
  EXPECT_EQ(Get<Slot>(slot_address).state, SlotState::kRecovering);
  EXPECT_EQ(report.after.quarantined_block_count, 30);
}

TEST_F(RepairTest, ToleratesOnlyAMissingKeyWhenFencing) {
  Edit<Slot>(Superblock::GetSlotAddress(kLiveSlot), [](Slot& slot) { slot.reservation_key = 77; });
  Allocate(1);
  ReservingDevice reserved(device);
  reserved.preemption_status = MakeError(EIO);
  EXPECT_TRUE(HasErrorCode(runtime.Run(RepairVolume(runtime, reserved)), EIO));
  EXPECT_FALSE(Get<Journal>(superblock.GetJournalAddress(live)).is_closed);

  reserved.preemption_status = MakeError(ErrorKind::kKeyAlreadyRemoved);
  const Result<RepairReport> report = runtime.Run(RepairVolume(runtime, reserved));
  ASSERT_THAT(report, Succeeds());
  EXPECT_TRUE(Get<Journal>(superblock.GetJournalAddress(live)).is_closed);
  EXPECT_EQ(report->after.quarantined_block_count, 30);
}

TEST_F(RepairTest, ClosesJournalOfNodeWhoseSlotIsDamaged) {
  FlipBit(Superblock::GetSlotAddress(kLiveSlot).sector);
  EXPECT_EQ(RunRepair(*this).value().after.quarantined_block_count, 30);
  EXPECT_TRUE(Get<Journal>(superblock.GetJournalAddress(live)).is_closed);
}

TEST_F(RepairTest, FreesASlotWithAnUnknownOwnerOnlyIfHostsWereReset) {
  const SlotIndex slot(2);
  AddNodeSlot(slot, SlotState::kLive);
  FlipBit(Superblock::GetSlotAddress(slot).sector);
  const auto sectors = device.sectors;
  EXPECT_TRUE(HasErrorCode(runtime.Run(RepairVolume(runtime, device)), EPERM));
  EXPECT_TRUE(sectors == device.sectors);
  EXPECT_EQ(FormatProblems(RunRepair(*this).value().after), "");
}

TEST_F(RepairTest, LockExcludesSecondToolUntilItsHolderIsUnresponsive) {
  MaintenanceLock first(volume);
  ASSERT_THAT(runtime.Run(first.WaitUntilUnused()), Succeeds());
  ASSERT_THAT(runtime.Run(first.Acquire({})), Succeeds());
  const auto [second, renewal] =
      runtime.Run(WhenBoth(RepairVolume(runtime, device), first.Renew(first.GetRecord())));
  EXPECT_TRUE(HasErrorCode(second, EBUSY));
  EXPECT_THAT(renewal, Succeeds());

  EXPECT_THAT(RunRepair(*this), Succeeds());
  EXPECT_TRUE(HasErrorCode(runtime.Run(first.Renew(first.GetRecord())), EBUSY));
}

TEST_F(RepairTest, LockYieldsToNodeThatJoinedBeforeFlagWasSet) {
  MaintenanceLock lock(volume);
  ASSERT_THAT(runtime.Run(lock.WaitUntilUnused()), Succeeds());
  Edit<Slot>(Superblock::GetSlotAddress(kLiveSlot), [](Slot& slot) { ++slot.heartbeat_count; });
  EXPECT_TRUE(HasErrorCode(runtime.Run(lock.Acquire({})), EBUSY));
  EXPECT_FALSE(Check().is_in_maintenance);
  EXPECT_FALSE(Get<Journal>(superblock.GetJournalAddress(live)).is_closed);
}

TEST_F(RepairTest, RebuiltVolumeRecordKeepsTheSize) {
  const RecordAddress address = Superblock::GetVolumeAddress();
  const uint64_t group_count = Get<VolumeRecord>(address).group_count;
  device.Resize(256 << 20);
  device.sectors.erase(address.sector);
  EXPECT_EQ(RunRepair(*this).value().before.problem_count, 1);
  EXPECT_EQ(Get<VolumeRecord>(address).group_count, group_count);
}

TEST_F(RepairTest, VolumeRecordWithoutBackupCoversAllRegionsAndFiles) {
  const RecordAddress address = Superblock::GetVolumeAddress();
  const uint64_t group_count = Get<VolumeRecord>(address).group_count;
  const uint64_t region_count = superblock.GetRegionCount(group_count);
  device.Resize(256 << 20);
  AddFile(root, "large", 40, kMaxExtentBlockCount);
  const auto files = ReadAllFiles();
  const auto rebuild_record = [&] {
    device.sectors.erase(address.sector);
    device.sectors.erase(superblock.GetVolumeBackupAddress().sector);
    device.sectors.erase(SizeLabel::kAddress.sector);
    ASSERT_THAT(RunRepair(*this), Succeeds());
    ExpectRepaired(*this, files, 0);
  };
  rebuild_record();
  EXPECT_EQ(superblock.GetRegionCount(Get<VolumeRecord>(address).group_count), region_count);
  for (uint64_t region = 0; region < region_count; ++region) {
    device.sectors.erase(superblock.GetRegionAddress(region).sector);
  }
  rebuild_record();
  EXPECT_EQ(Get<VolumeRecord>(address).group_count, group_count);
}

TEST_F(RepairTest, SearchesUnmappedGroupsOfARegionThatLostAllRecords) {
  const auto files = ReadAllFiles();
  device.sectors.erase(superblock.GetRegionAddress(0).sector);
  device.sectors.erase(superblock.GetGroupAddress(0).sector);
  device.sectors.erase(tiles.GetAddress(kRootBucketIndex).sector);
  ASSERT_THAT(RunRepair(*this), Succeeds());
  ExpectRepaired(*this, files, 0);
}

TEST(RepairInterruptionTest, KeepsDetachedFilesWithoutBitmapAndUsageCounters) {
  bool is_finished = false;
  for (int write_limit = 0; !is_finished; ++write_limit) {
    SCOPED_TRACE(write_limit);
    SampleVolume volume;
    const auto files = volume.ReadAllFiles();
    volume.FlipBit(Superblock::GetSlotAddress(SlotIndex(volume.superblock.slot_count - 1)).sector);
    volume.FlipBit(volume.superblock.GetGroupAddress(0).sector);
    volume.FlipBit(volume.outer.GetAddress(kRootBucketIndex).sector);
    int write_count = 0;
    volume.device.intercept = [&](const Command& command) {
      const bool is_refused = command.kind != Command::Kind::kRead && ++write_count > write_limit;
      return is_refused ? std::optional(IoStatus::kFailed) : std::nullopt;
    };
    is_finished = RunRepair(volume).has_value();
    volume.device.intercept = nullptr;
    ASSERT_THAT(RunRepair(volume), Succeeds());
    ASSERT_NO_FATAL_FAILURE(ExpectRepaired(volume, files, 0));
  }
}

TEST(RepairSizeTest, SearchesUnusedRegionsOnceAndCoversGroupsWithoutRecords) {
  constexpr uint64_t kUsedGroup = kFirstMappedGroup + 2;
  VolumeBuilder volume(512 << 20);
  const Superblock& superblock = volume.superblock;
  const InodeId id = {superblock.GetFirstBlock(kUsedGroup), 7};
  volume.Put(id.GetAddress(), Inode{.mode = S_IFREG | 0644, .link_count = 1});
  volume.Put(superblock.GetGroupAddress(kFirstMappedGroup),
             Group{GetGroupRecordMask(superblock, kFirstMappedGroup)});
  // As after a grow, no record shows the last group.
  auto& sectors = volume.device.sectors;
  sectors.erase(superblock.GetVolumeBackupAddress().sector);
  sectors.erase(superblock.GetGroupAddress(volume.volume.GetMaxGroupCount() - 1).sector);
  for (SectorNumber sector(0); sector < superblock.GetJournalTableSector(); ++sector) {
    sectors.erase(sector);
  }
  uint64_t read_bytes = 0;
  volume.device.intercept = [&](const Command& command) {
    read_bytes += command.destination.size();
    return std::nullopt;
  };
  EXPECT_EQ(RunRepair(volume).value().salvaged_inode_count, 1);
  // No record shows that a region is unused, so one pass must read each.
  EXPECT_LT(read_bytes, (512 + 64) << 20);
  EXPECT_EQ(volume.Get<VolumeRecord>(Superblock::GetVolumeAddress()).group_count, kUsedGroup + 1);
  EXPECT_EQ(FormatProblems(volume.Check()), "");
}

TEST_F(RepairTest, KeepsFormerNamesInPrivateLostAndFound) {
  AddDirectory(root, "lost+found");
  const InodeId tile = ListDirectory(tiles).at("7.png");
  FlipBit(tiles.GetAddress(kRootBucketIndex).sector);
  const RepairReport report = RunRepair(*this).value();
  EXPECT_EQ(report.salvaged_inode_count, kTileCount);
  EXPECT_THAT(report.salvaged_paths,
              testing::Contains(fmt::format("/lost+found.1/{}-7.png", tile.block)));
  EXPECT_EQ(GetInode(ListDirectory(root).at("lost+found.1")).mode, S_IFDIR | 0700);
}

TEST_F(RepairTest, SalvagedFileKeepsItsReadableRanges) {
  Bytes expected = ReadFile(scene);
  const Extent lost = GetInode(scene).extents[0];
  std::fill_n(expected.begin(), GetInode(scene).extents[1].file_block * kBlockSize, 0);
  FlipBit(GetFirstSector(lost.block));
  const RepairReport report = RunRepair(*this).value();
  EXPECT_FALSE(ListDirectory(root).contains("scene"));
  EXPECT_TRUE(ReadAllFiles().at(report.salvaged_paths.at(0)) == expected);
}

TEST_F(RepairTest, LeavesDamagedDataInPlace) {
  FlipBit(GetFirstSector(GetInode(file).extents[0].block));
  const RepairReport report = RunRepair(*this).value();
  ASSERT_THAT(GetProblemTypes(report.after), ElementsAre("bad_checksum"));
  EXPECT_EQ(report.after.problems[0].path, "/outer/inner/file");
  EXPECT_FALSE(Check().is_in_maintenance);
}

TEST_F(RepairTest, FreesNothingIfFullVolumeHasNoRoomForLostAndFound) {
  for (uint64_t group = 0; group < volume.GetMaxGroupCount(); ++group) {
    SetAllocated(superblock.GetFirstBlock(group), kBlocksPerGroup, true);
  }
  RemoveEntry(inner, "file");
  const RepairReport report = RunRepair(*this).value();
  EXPECT_THAT(GetProblemTypes(report.after), ElementsAre("leaked_block", "leaked_inode"));
  EXPECT_FALSE(Check().is_in_maintenance);
}

}  // namespace
}  // namespace diskbound
