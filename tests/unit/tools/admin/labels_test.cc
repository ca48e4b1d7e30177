#include "tools/admin/labels.h"

#include <fstream>

#include "support/run_diskbound.h"
#include "support/temporary_directory.h"
#include "tools/admin/status.h"
#include "tools/fsck/repair.h"
#include "tools/grow/grow.h"
#include "unit/tools/fsck/sample_volume.h"

namespace diskbound {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class LabelsTest : public testing::Test, public SampleVolume {
 protected:
  // Runs a program of util-linux on an image of the device, and copies its first block back.
  CommandOutput RunOnImage(std::vector<std::string> arguments) {
    const TemporaryDirectory image_directory;
    const std::filesystem::path path = image_directory.GetPath() / "image";
    std::fstream image(path, std::ios::in | std::ios::out | std::ios::trunc);
    for (const auto& [sector, bytes] : device.sectors) {
      image.seekp(GetByteOffset(sector))
          .write(reinterpret_cast<const char*>(bytes.data()), kSectorSize);
    }
    image.flush();
    std::filesystem::resize_file(path, device.GetSectorCount() * kSectorSize);
    arguments.front() = "/sbin/" + arguments.front();
    arguments.push_back(path);
    CommandOutput output = RunCommand(arguments).value();
    image.seekg(0);
    for (SectorNumber sector(0); sector < SectorNumber(kSectorsPerBlock); ++sector) {
      image.read(reinterpret_cast<char*>(device.sectors[sector].data()), kSectorSize);
    }
    return output;
  }

  Result<RepairReport> RunRepair() {
    return runtime.Run(RepairVolume(runtime, device, {}, /*were_hosts_reset=*/false));
  }
  [[nodiscard]] uint64_t GetGroupCount() const {
    return Get<VolumeRecord>(Superblock::GetVolumeAddress()).group_count;
  }
  void EraseHeader() {
    for (SectorNumber sector(0); sector < kSlotTableSector; ++sector) {
      device.sectors.erase(sector);
    }
  }
};

TEST_F(LabelsTest, BlkidAndWipefsSeeAFilesystemAndNoPartitionTable) {
  const CommandOutput output = RunOnImage({"blkid", "--probe"});
  EXPECT_THAT(output, ExitsWith(0));
  EXPECT_THAT(output.standard_output, HasSubstr("USAGE=\"filesystem\""));
  EXPECT_THAT(output.standard_output, testing::Not(HasSubstr("PTTYPE")));
  EXPECT_THAT(RunOnImage({"wipefs"}).standard_output, HasSubstr("vxfs"));
}

TEST_F(LabelsTest, MkswapWarnsAndRepairRemovesItsSignature) {
  EXPECT_THAT(RunOnImage({"mkswap"}).standard_error, HasSubstr("vxfs"));
  ASSERT_FALSE(Check().IsClean());
  EXPECT_EQ(FormatProblems(RunRepair().value().after), "");
  EXPECT_THAT(RunOnImage({"wipefs"}).standard_output,
              testing::AllOf(HasSubstr("vxfs"), testing::Not(HasSubstr("swap"))));
}

TEST_F(LabelsTest, VolumeWithoutLabelsIsCleanAndRepairOrGrowAddsOnlyThem) {
  const auto labelled_sectors = device.sectors;
  for (const bool uses_repair : {true, false}) {
    device.sectors.erase(kSignatureSector);
    device.sectors.erase(GetSecondCopySector(superblock));
    EXPECT_THAT(RunOnImage({"blkid", "--probe"}), ExitsWith(2));
    EXPECT_FALSE(Check().NeedsRepair());
    EXPECT_THAT(Check().missing_labels, SizeIs(2));
    if (uses_repair) {
      EXPECT_THAT(RunRepair().value().after.missing_labels, IsEmpty());
    } else {
      EXPECT_THAT(runtime.Run(GrowVolume(volume)), Succeeds());
    }
    EXPECT_TRUE(runtime.Run(ReadToolTable(volume)).value().entries.empty());
    device.sectors[kToolTableSector] = labelled_sectors.at(kToolTableSector);
    EXPECT_TRUE(device.sectors == labelled_sectors);
  }
}

TEST_F(LabelsTest, RepairRestoresBothSuperblocksFromSecondCopyAfterGrow) {
  device.Resize(128 << 20);
  ASSERT_THAT(runtime.Run(GrowVolume(volume)), Succeeds());
  const uint64_t inode_count = Check().used_inode_count;
  device.sectors.erase(kSuperblockSector);
  device.sectors.erase(kSuperblockCopySector);
  EXPECT_EQ(Check().problem_count, 2);
  const CheckReport report = RunRepair().value().after;
  EXPECT_EQ(FormatProblems(report), "");
  EXPECT_EQ(report.used_inode_count, inode_count);
}

TEST_F(LabelsTest, RepairFromSecondCopyRefusesToDestroyAnotherFormat) {
  EraseHeader();
  device.sectors[kSuperblockCopySector].fill('B');  // Where Btrfs has its superblock.
  const auto sectors = device.sectors;
  EXPECT_TRUE(HasErrorCode(RunRepair(), EMEDIUMTYPE));
  EXPECT_TRUE(device.sectors == sectors);
  EraseHeader();
  EXPECT_EQ(FormatProblems(RunRepair().value().after), "");
}

TEST_F(LabelsTest, DataAreaCanEndAtTheLastSectorOfTheDevice) {
  const uint64_t size = GetByteOffset(superblock.GetFirstBlock(20));
  EXPECT_EQ(VolumeBuilder(size).Get<VolumeRecord>(Superblock::GetVolumeAddress()).group_count, 20);
  device.Resize(size);
  ASSERT_THAT(runtime.Run(GrowVolume(volume, size)), Succeeds());
  EXPECT_EQ(GetGroupCount(), 20);
  EXPECT_EQ(runtime.Run(StatusMonitor(volume).Poll()).value().growable_bytes, 0);
  FlipBit(Superblock::GetVolumeAddress().sector);
  EXPECT_EQ(FormatProblems(RunRepair().value().after), "");
  EXPECT_EQ(GetGroupCount(), 20);
  EXPECT_THAT(Check().missing_labels, IsEmpty());
}

// Any of these writes can be delayed until a later grow has made the rest of the device file data.
TEST_F(LabelsTest, ToolsWithoutTheMaintenanceLockWriteOnlyBeforeTheDataArea) {
  device.intercept = [&](const Command& command) {
    if (command.kind != Command::Kind::kRead) {
      EXPECT_LT(GetContainingBlock(command.sector), superblock.GetFirstBlock(0));
    }
    return std::nullopt;
  };
  device.Resize(128 << 20);
  device.sectors.erase(GetSecondCopySector(superblock));
  ASSERT_THAT(runtime.Run(GrowVolume(volume)), Succeeds());
  EXPECT_THAT(Check().missing_labels, IsEmpty());
  device.Resize(256 << 20);
  device.sectors.erase(GetSecondCopySector(superblock));
  EXPECT_EQ(RunRepair().value().written_sector_count, 1);
}

TEST_F(LabelsTest, SecondCopyFollowsTheJournalTableAtEveryAlignment) {
  Superblock layout = superblock;
  for (layout.journal_capacity = 2; layout.journal_capacity < 5000; ++layout.journal_capacity) {
    ASSERT_GT(GetSecondCopySector(layout), layout.GetJournalTableEnd() - 1);
  }
}

TEST_F(LabelsTest, SuperblockInFileDataIsNotUsedAsTheSecondCopy) {
  EraseHeader();
  device.sectors.erase(GetSecondCopySector(superblock));
  device.sectors[GetFirstSector(superblock.GetFirstBlock(1)) - 1] = EncodeSuperblock(superblock);
  EXPECT_TRUE(HasErrorCode(RunRepair(), EMEDIUMTYPE));
}

TEST_F(LabelsTest, MkfsErasesTheSecondCopyOfThePreviousVolume) {
  MemoryDevice lun(64 << 20);
  for (const uint32_t journal_capacity : {8192, 32768}) {
    ASSERT_THAT(
        runtime.Run(FormatVolume(
            runtime, lun, {.slot_count = 2, .force = true, .journal_capacity = journal_capacity})),
        Succeeds());
  }
  lun.sectors.erase(kSuperblockSector);
  lun.sectors.erase(kSuperblockCopySector);
  EXPECT_EQ(
      runtime.Run(AdminVolume::OpenWithFallback(runtime, lun)).value().superblock.journal_capacity,
      32768);
}

}  // namespace
}  // namespace diskbound
