// A damaged file, as the operator of a real mount meets it.
#include <absl/strings/str_split.h>

#include "base/text_file.h"
#include "device/open_device.h"
#include "format/inode_records.h"
#include "posix/posix_fixture.h"
#include "tools/fsck/volume_reader.h"

namespace diskbound {
namespace {

using DamagedFileTest = PosixFixture;

// Zeroes the first sector of the data of the inode in `block`, and returns that sector's number.
Task<Result<SectorNumber>> DamageFile(Runtime& runtime, BlockDevice& device, BlockNumber block) {
  CO_ASSIGN_OR_RETURN(const AdminVolume volume, co_await AdminVolume::Open(runtime, device));
  VolumeReader reader(volume, VolumeReader::Mode::kOnline);
  CO_ASSIGN_OR_RETURN(const RecordValue value, co_await reader.ReadRecord(GetFirstSector(block)));
  const SectorNumber sector =
      GetFirstSector(DecodeBody<Inode>(value.body).value().extents.at(0).block);
  CO_RETURN_IF_ERROR(co_await volume.WriteSectors(sector, Sector()));
  co_return sector;
}

TEST_F(DamagedFileTest, RepeatedReadsAddNothingToTheLog) {
  const auto count_reports = [&](SectorNumber sector) {
    const std::string log =
        ReadTextFile(GetCluster().GetLogPath(ClusterMember::ForNode(1))).value();
    const std::vector<std::string> parts =
        absl::StrSplit(log, fmt::format("damage at sector {} ", sector));
    return parts.size() - 1;
  };
  EventLoop loop;
  const auto device =
      loop.Run(OpenDevice(loop, {.location = GetCluster().GetDevice(), .initiator_name = "test"}))
          .value();
  for (const char* name : {"first", "second"}) {
    WriteFile(GetPath(0, name), GenerateData(65536, 1));
    const SectorNumber sector =
        loop.Run(DamageFile(loop, *device, BlockNumber(GetStat(GetPath(0, name)).st_ino))).value();
    const File file(GetPath(1, name), O_RDONLY);
    char byte = 0;
    EXPECT_EQ(GetErrno(pread(file.Get(), &byte, 1, 0)), EIO);
    const size_t initial_count = count_reports(sector);
    EXPECT_GT(initial_count, 0);
    for (int attempt = 0; attempt < 20; ++attempt) {
      EXPECT_EQ(GetErrno(pread(file.Get(), &byte, 1, 0)), EIO);
    }
    EXPECT_EQ(count_reports(sector), initial_count);
  }
  loop.DestroyTasks();
}

}  // namespace
}  // namespace diskbound
