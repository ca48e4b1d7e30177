// Snapshots on a volume without free blocks (bug 2652).
#include "base/coverage.h"
#include "format/space_records.h"
#include "support/project_fixture.h"
#include "testing/simulator/volume_view.h"

namespace diskbound {
namespace {

class ExhaustedReservesTest : public ProjectFixture {
 protected:
  static constexpr size_t kFileCount = 20;

  void SetUp() override {
    ProjectFixture::SetUp();
    MakeProjects({"p"});
    for (size_t index = 0; index < kFileCount; ++index) {
      WriteFile(fmt::format("p/{}", index), "data");
    }
    WriteFile("p/large", std::string(1 << 20, 'x'));
    TakeSnapshot("p", "s");
    RemoveFile("p/large");
    // These files have their copies, and need only a garbage inode for a truncation.
    for (size_t index = 0; index < kFileCount; ++index) {
      ASSERT_OK(
          Run(first_.SetAttributes(root_, GetId(fmt::format("p/{}", index)), {.mode = 0600})));
    }
    ASSERT_OK(Run(second_.Unmount()));
    const FileHandle handle = OpenAndAppend(first_, "filler", "x").handle;
    for (const size_t size : {size_t{1} << 20, kBlockSize}) {
      const std::string data(size, 'x');
      while (Run(Append(first_, handle, data))) {
        ASSERT_OK(Run(first_.Sync(handle)));
      }
    }
    first_.Release(handle);
    WaitForReclamation();
  }

  // As release 0.4.0 could, by the truncation of files that a snapshot contains.
  void AllocateReserves() {
    ASSERT_OK(Run(first_.Unmount()));
    const Superblock superblock = first_.GetSuperblock();
    const VolumeView view(lun_.GetStore(), superblock);
    const auto record = view.ReadRecord<VolumeRecord>(Superblock::GetVolumeAddress()).value();
    for (uint64_t group = 0; group < record.group_count; ++group) {
      const SectorNumber sector = superblock.GetGroupAddress(group).sector;
      RecordImage image = view.ReadImage(sector).value();
      image.body = EncodeBody(Group{~BlockMask()});
      image.previous_body.reset();
      lun_.GetStore().Write(sector, EncodeRecord(image, superblock.volume_key, sector));
    }
    ASSERT_OK(Run(first_.Mount()));
  }
};
INSTANTIATE_TEST_SUITE_P(Fencing, ExhaustedReservesTest, testing::Values(false),
                         GetFencingModeName);

TEST_P(ExhaustedReservesTest, TruncationsTakeNoReserveForRetainedBlocks) {
  TakeBranchCounts();
  int error = 0;
  for (size_t index = 0; index < kFileCount && error == 0; ++index) {
    error =
        RunForErrno(first_.SetAttributes(root_, GetId(fmt::format("p/{}", index)), {.size = 0}));
  }
  EXPECT_EQ(error, ENOSPC);
  EXPECT_EQ(TakeBranchCounts()["allocator.volume_reserve_used"], 0);
}

TEST_P(ExhaustedReservesTest, SnapshotIsDeletedWithoutAnyFreeBlock) {
  ASSERT_NO_FATAL_FAILURE(AllocateReserves());
  TakeBranchCounts();
  ASSERT_EQ(DeleteSnapshot("p", "s"), 0);
  EXPECT_EQ(TakeBranchCounts()["catalog.copy_freed"], 1);
  WaitForReclamation();
  EXPECT_THAT(TryWriteFile(first_, "p/new", "data"), Succeeds());
  const VolumeView view(lun_.GetStore(), first_.GetSuperblock());
  const auto root = view.ReadRecord<CatalogRoot>(GetCatalogAddress(first_.GetSuperblock())).value();
  EXPECT_THAT(root.pages.at(0).blocks, testing::Each(testing::Ne(kNoBlock)));
}

}  // namespace
}  // namespace diskbound
