#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "device/scsi/sg_transport.h"
#include "support/temporary_directory.h"

namespace diskbound::scsi {
namespace {

using testing::ElementsAre;

// A copy of sysfs, in which the map dm-0 has the member sda, and 100 sectors.
class MapDisksTest : public testing::Test {
 protected:
  MapDisksTest() {
    std::filesystem::create_directories(block_directory_ / "dm-0/slaves");
    SetSize("dm-0", 100);
    AddDisk("sda", 100);
    AddMember("sda");
  }

  void SetSize(const std::string& name, int sector_count) {
    std::ofstream(block_directory_ / name / "size") << sector_count << '\n';
  }
  void AddDisk(const std::string& name, int sector_count, const std::string& wwid = "naa.1") {
    std::filesystem::create_directories(block_directory_ / name / "device");
    std::ofstream(block_directory_ / name / "device/wwid") << wwid << '\n';
    SetSize(name, sector_count);
  }
  void AddMember(const std::string& name) {
    std::filesystem::create_symlink(block_directory_ / name,
                                    block_directory_ / "dm-0/slaves" / name);
  }
  std::vector<std::string> ListNames() {
    std::vector<std::string> names;
    for (const auto& disk : map_disks_.ListDisks(block_directory_ / "dm-0", "naa.1")) {
      names.push_back(disk.filename());
    }
    return names;
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path block_directory_ = directory_.GetPath();
  MapDisks map_disks_{block_directory_};
};

TEST_F(MapDisksTest, RefusedDiskStaysListedAfterTheMapIsResized) {
  AddDisk("sdb", 200);
  EXPECT_THAT(ListNames(), ElementsAre("sda", "sdb"));
  SetSize("sda", 200);
  SetSize("dm-0", 200);
  EXPECT_THAT(ListNames(), ElementsAre("sda", "sdb"));
  EXPECT_THAT(ListNames(), ElementsAre("sda", "sdb"));
  std::filesystem::remove_all(block_directory_ / "sdb");
  EXPECT_THAT(ListNames(), ElementsAre("sda"));
}

TEST_F(MapDisksTest, OmitsOtherLunsAndDisksThatWereRemovedFromTheMap) {
  AddDisk("sdb", 200);
  AddDisk("sdc", 200, "naa.2");
  AddDisk("sdd", 100);
  EXPECT_THAT(ListNames(), ElementsAre("sda", "sdb"));
  SetSize("dm-0", 200);
  AddMember("sdb");
  EXPECT_THAT(ListNames(), ElementsAre("sda", "sdb"));
  std::filesystem::remove(block_directory_ / "dm-0/slaves/sdb");
  EXPECT_THAT(ListNames(), ElementsAre("sda"));
}

}  // namespace
}  // namespace diskbound::scsi
