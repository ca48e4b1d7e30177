// The operator's tools on a device with a medium error in one sector.
#include "support/run_diskbound.h"
#include "tools/admin/status.h"
#include "tools/fsck/repair.h"
#include "tools/grow/grow.h"
#include "unit/tools/fsck/sample_volume.h"

namespace diskbound {
namespace {

using testing::HasSubstr;

class ToolMediumErrorTest : public testing::Test, public SampleVolume {
 protected:
  static constexpr SlotIndex kUnusedSlot{3};

  static bool CoversSector(const Command& command, SectorNumber sector) {
    return command.sector <= sector && sector < command.sector + command.GetSize() / kSectorSize;
  }

  // As on a disk, a plain write repairs the sector.
  void MakeUnreadable(SectorNumber sector) {
    device.intercept = [sector, is_repaired = false](const Command& command) mutable {
      const bool is_affected = CoversSector(command, sector);
      is_repaired = is_repaired || (is_affected && command.kind == Command::Kind::kWrite);
      return is_affected && !is_repaired ? std::optional(IoStatus::kFailed) : std::nullopt;
    };
  }

  Status Reformat(bool were_hosts_reset) {
    FormatOptions options = kSmallFormat;
    options.force = true;
    options.were_hosts_reset = were_hosts_reset;
    return runtime.Run(FormatVolume(runtime, device, options));
  }

  template <typename T>
  static std::string GetErrorText(const Result<T>& result) {
    return result ? "no error" : result.error().ToString();
  }
};

TEST_F(ToolMediumErrorTest, StatusListsTheSlotAsDamagedAndShowsTheOthers) {
  MakeUnreadable(Superblock::GetSlotAddress(kUnusedSlot).sector);
  const VolumeStatus status = runtime.Run(StatusMonitor(volume).Observe()).value();
  EXPECT_THAT(status.damaged_slots, testing::ElementsAre(kUnusedSlot));
  EXPECT_NE(status.FindNode(live), nullptr);
}

TEST_F(ToolMediumErrorTest, MkfsStillDetectsARunningNode) {
  MakeUnreadable(Superblock::GetSlotAddress(kUnusedSlot).sector);
  StartHeartbeats(kLiveSlot);
  EXPECT_THAT(GetErrorText(Reformat(true)), HasSubstr("is heartbeating"));
}

TEST_F(ToolMediumErrorTest, MkfsTreatsTheSlotAsAnUnfencedNode) {
  MakeUnreadable(Superblock::GetSlotAddress(kUnusedSlot).sector);
  EXPECT_THAT(GetErrorText(Reformat(false)), HasSubstr("any node in damaged slot 3"));
  EXPECT_THAT(Reformat(true), Succeeds());
}

TEST_F(ToolMediumErrorTest, MkfsWritesNothingIfItCannotCloseAJournal) {
  const SectorNumber sector = superblock.GetJournalAddress(live).sector;
  MakeUnreadable(sector);
  const auto sectors = device.sectors;
  EXPECT_THAT(GetErrorText(Reformat(true)), HasSubstr(fmt::format("read sector {}:", sector)));
  // The tool has added itself to the tool table, and has removed itself again.
  const AdminVolume opened = runtime.Run(AdminVolume::OpenWithFallback(runtime, device)).value();
  EXPECT_TRUE(runtime.Run(ReadToolTable(opened)).value().entries.empty());
  device.sectors[kToolTableSector] = sectors.at(kToolTableSector);
  EXPECT_TRUE(device.sectors == sectors);
}

TEST_F(ToolMediumErrorTest, MkfsDoesNotTakeUnreadableSuperblocksForNoVolume) {
  std::set<SectorNumber> unreadable = {kSuperblockSector, kSuperblockCopySector,
                                       GetSecondCopySector(superblock)};
  device.intercept = [&](const Command& command) {
    const bool is_refused = command.kind == Command::Kind::kRead &&
                            std::ranges::any_of(unreadable, std::bind_front(CoversSector, command));
    return is_refused ? std::optional(IoStatus::kFailed) : std::nullopt;
  };
  for (; !unreadable.empty(); unreadable.erase(unreadable.begin())) {
    const auto sectors = device.sectors;
    ASSERT_THAT(GetErrorText(Reformat(false)), HasSubstr("--hosts-were-reset"));
    EXPECT_TRUE(device.sectors == sectors);
    device.sectors.erase(*unreadable.begin());
  }
  unreadable = {kSuperblockSector, kSuperblockCopySector};
  EXPECT_THAT(Reformat(true), Succeeds());
}

TEST_F(ToolMediumErrorTest, GrowDoesNotTakeUnreadableSuperblocksForItsOwnVolume) {
  device.Resize(128 << 20);
  device.intercept = [](const Command& command) {
    const bool is_refused =
        CoversSector(command, kSuperblockSector) || CoversSector(command, kSuperblockCopySector);
    return is_refused ? std::optional(IoStatus::kFailed) : std::nullopt;
  };
  EXPECT_THAT(GetErrorText(runtime.Run(GrowVolume(volume))), HasSubstr("cannot read"));
}

TEST_F(ToolMediumErrorTest, MkfsTellsABlankDeviceFromAnUnreadableOne) {
  device.sectors.clear();
  device.intercept = [](const Command& command) {
    return command.kind == Command::Kind::kRead ? std::optional(IoStatus::kFailed) : std::nullopt;
  };
  EXPECT_TRUE(HasErrorCode(runtime.Run(FormatVolume(runtime, device, kSmallFormat)), EIO));
  MakeUnreadable(SectorNumber(77));
  FormatOptions options = kSmallFormat;
  EXPECT_THAT(GetErrorText(runtime.Run(FormatVolume(runtime, device, options))),
              HasSubstr("sector 77"));
  EXPECT_TRUE(device.sectors.empty());
  options.force = true;
  EXPECT_THAT(runtime.Run(FormatVolume(runtime, device, options)), Succeeds());
}

TEST_F(ToolMediumErrorTest, CheckGivesAReportAndRepairNamesTheSector) {
  for (const SectorNumber sector :
       {kSuperblockSector, kSuperblockCopySector, Superblock::GetVolumeAddress().sector,
        Superblock::GetSlotAddress(kUnusedSlot).sector, superblock.GetRegionAddress(2).sector,
        superblock.GetJournalAddress(live).sector}) {
    MakeUnreadable(sector);
    const Result<CheckReport> report = runtime.Run(CheckVolume(runtime, device));
    ASSERT_THAT(report, Succeeds());
    EXPECT_THAT(FormatProblems(*report), HasSubstr(fmt::format("sector {} is damaged", sector)));
    EXPECT_THAT(
        GetErrorText(runtime.Run(RepairVolume(runtime, device, {}, /*were_hosts_reset=*/true))),
        HasSubstr(fmt::format("cannot read sector {}.", sector)));
  }
}

TEST_F(ToolMediumErrorTest, RepairLosesNothingToATemporaryReadError) {
  // Returns nothing if the repair has no read with the index `failing_read_index`.
  const auto repair_and_read = [](int failing_read_index) -> std::optional<std::multiset<Bytes>> {
    SampleVolume sample;
    const auto run_repair = [&] {
      return sample.runtime.Run(
          RepairVolume(sample.runtime, sample.device, {}, /*were_hosts_reset=*/true));
    };
    sample.FlipBit(GetFirstSector(sample.GetInode(sample.scene).extents[1].block));
    const Extent shared = sample.GetInode(sample.file).extents[0];
    sample.EditInode(sample.ListDirectory(sample.tiles).at("7.png"),
                     [&](Inode& inode) { inode.extents[0] = shared; });
    int read_count = 0;
    std::optional<SectorNumber> unreadable;
    sample.device.intercept = [&](const Command& command) -> std::optional<IoStatus> {
      // The fixed records and the batches of inodes would only multiply the duration.
      const bool is_counted = command.kind == Command::Kind::kRead &&
                              command.sector > GetSecondCopySector(sample.superblock) &&
                              command.GetSize() != 2 * kSectorSize;
      if (is_counted && read_count++ == failing_read_index) {
        unreadable = command.sector;
      }
      if (!unreadable || !CoversSector(command, *unreadable)) {
        return std::nullopt;
      }
      // The error lasts until the bisection has found its sector.
      if (command.GetSize() == kSectorSize) {
        unreadable.reset();
      }
      return IoStatus::kFailed;
    };
    std::ignore = run_repair();
    sample.device.intercept = nullptr;
    EXPECT_EQ(FormatProblems(run_repair().value().after), "");
    EXPECT_NE(sample.GetInode(sample.linked).extended_attributes.block, kNoBlock);
    std::multiset<Bytes> contents;
    for (auto& [path, bytes] : sample.ReadAllFiles()) {
      contents.insert(std::move(bytes));
    }
    return read_count > failing_read_index ? std::optional(contents) : std::nullopt;
  };
  const auto expected = repair_and_read(-1);
  int index = 0;
  for (; const auto actual = repair_and_read(index); ++index) {
    ASSERT_TRUE(actual == expected && !HasFailure()) << "read " << index;
  }
  EXPECT_GT(index, 100);
}

TEST_F(ToolMediumErrorTest, RepairIgnoresSectorsThatTheVolumeDoesNotNeed) {
  for (const SectorNumber sector :
       {SectorNumber{5}, superblock.GetJournalTableSector(), GetSecondCopySector(superblock)}) {
    MakeUnreadable(sector);
    FlipBit(kSuperblockCopySector);
    EXPECT_THAT(runtime.Run(RepairVolume(runtime, device, {}, /*were_hosts_reset=*/false)),
                Succeeds());
    EXPECT_EQ(FormatProblems(Check()), "");
  }
}

TEST_F(ToolMediumErrorTest, GrowFailsOnlyForARecordThatItMustCreateAndNamesIt) {
  device.Resize(128 << 20);
  const SectorNumber sector = superblock.GetRegionAddress(6).sector;
  MakeUnreadable(sector);
  EXPECT_THAT(GetErrorText(runtime.Run(GrowVolume(volume))),
              HasSubstr(fmt::format("read sector {}:", sector)));
  MakeUnreadable(GetSecondCopySector(superblock));
  EXPECT_THAT(runtime.Run(GrowVolume(volume, 100 << 20)), Succeeds());
  MakeUnreadable(Superblock::GetSlotAddress(kUnusedSlot).sector);
  EXPECT_THAT(runtime.Run(GrowVolume(volume)), Succeeds());
}

}  // namespace
}  // namespace diskbound
