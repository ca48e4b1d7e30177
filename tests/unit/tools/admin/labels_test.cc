#include "tools/admin/labels.h"

#include <fstream>

#include "support/run_diskbound.h"
#include "support/temporary_directory.h"
#include "tools/admin/grow.h"
#include "tools/admin/status.h"
#include "tools/fsck/repair.h"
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

  Result<RepairReport> RunRepair() { return runtime.Run(RepairVolume(runtime, device, {}, false)); }
  [[nodiscard]] bool HasEndCopy() const {
    return device.GetSector(device.GetEndSector() - 1) == EncodeSuperblock(superblock);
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
    device.sectors.erase(volume.GetEndCopySector());
    EXPECT_THAT(RunOnImage({"blkid", "--probe"}), ExitsWith(2));
    EXPECT_FALSE(Check().NeedsRepair());
    EXPECT_THAT(Check().missing_labels, SizeIs(2));
    if (uses_repair) {
      EXPECT_THAT(RunRepair().value().after.missing_labels, IsEmpty());
    } else {
      EXPECT_THAT(runtime.Run(GrowVolume(volume)), Succeeds());
    }
    EXPECT_TRUE(device.sectors == labelled_sectors);
  }
}

TEST_F(LabelsTest, RepairRestoresBothSuperblocksFromEndCopyAfterGrow) {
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

TEST_F(LabelsTest, RepairFromEndCopyRefusesToDestroyAnotherFormat) {
  EraseHeader();
  device.sectors[kSuperblockCopySector].fill('B');  // Where Btrfs has its superblock.
  const auto sectors = device.sectors;
  EXPECT_TRUE(HasErrorCode(RunRepair(), EMEDIUMTYPE));
  EXPECT_TRUE(device.sectors == sectors);
  EraseHeader();
  EXPECT_EQ(FormatProblems(RunRepair().value().after), "");
}

TEST_F(LabelsTest, MkfsGrowAndRepairKeepTheDataAreaOffTheEndCopy) {
  const uint64_t size = GetByteOffset(superblock.GetFirstBlock(20));
  EXPECT_EQ(VolumeBuilder(size).Get<VolumeRecord>(Superblock::GetVolumeAddress()).group_count, 19);
  device.Resize(size);
  ASSERT_THAT(runtime.Run(GrowVolume(volume, size)), Succeeds());
  EXPECT_EQ(GetGroupCount(), 19);
  EXPECT_EQ(runtime.Run(StatusMonitor(volume).Poll()).value().growable_bytes, 0);
  FlipBit(Superblock::GetVolumeAddress().sector);
  EXPECT_EQ(FormatProblems(RunRepair().value().after), "");
  EXPECT_EQ(GetGroupCount(), 19);
  EXPECT_TRUE(HasEndCopy());
}

TEST_F(LabelsTest, DataAreaThatCoversTheLastSectorGetsNoEndCopy) {
  device.Resize(GetByteOffset(superblock.GetFirstBlock(GetGroupCount())));
  device.sectors.erase(kSignatureSector);
  EXPECT_EQ(RunRepair().value().written_sector_count, 1);
  EXPECT_THAT(runtime.Run(GrowVolume(volume)), Succeeds());
  EXPECT_FALSE(HasEndCopy());
}

TEST_F(LabelsTest, DelayedEndCopyDoesNotStayInTheDataAreaOfALaterGrow) {
  device.Resize(128 << 20);
  const SectorNumber sector = volume.GetEndCopySector();
  bool has_grown = false;
  device.intercept = [&](const Command& command) {
    if (command.kind != Command::Kind::kRead && command.sector == sector &&
        !std::exchange(has_grown, true)) {
      device.Resize(256 << 20);
      VirtualRuntime other(1);
      EXPECT_THAT(other.Run(GrowVolume({other, device, superblock})), Succeeds());
    }
    return std::nullopt;
  };
  ASSERT_THAT(runtime.Run(GrowVolume(volume)), Succeeds());
  EXPECT_TRUE(has_grown);
  EXPECT_TRUE(IsZero(device.GetSector(sector)));
  EXPECT_TRUE(HasEndCopy());
}

}  // namespace
}  // namespace diskbound
