// The usages that release 0.4.0 has stored.
#include "base/coverage.h"
#include "format/usage_records.h"
#include "support/repair_fixture.h"

namespace diskbound {
namespace {

class OldUsageTest : public RepairFixture {
 protected:
  void AddFileToCounters(ProjectId project) {
    const uint64_t key = first_.GetSuperblock().volume_key;
    for (SectorNumber sector(0); sector < SectorNumber(1 << 18); ++sector) {
      const Sector stored = lun_.GetStore().ReadSector(sector);
      if (PeekRecordType(stored) != RecordType::kUsage) {
        continue;
      }
      RecordImage image = GetView().ReadImage(sector).value();
      UsageRecord record = DecodeBody<UsageRecord>(image.body).value();
      UsageCounter& counter = record.GetCounter(project);
      counter.total.inode_count += counter.owner != kNoIncarnation ? 1 : 0;
      image.body = EncodeBody(record);
      image.previous_body.reset();
      lun_.GetStore().Write(sector, EncodeRecord(image, key, sector));
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Fencing, OldUsageTest, testing::Values(false), GetFencingModeName);

// Both releases store the same entry for the first count of a volume.
TEST_P(OldUsageTest, IsRecountedOnceAfterTheMount) {
  MakeProjects({"p"});
  WriteFile("p/file", "x");
  MakeProjects({"q"});
  RunOffline([&] {
    AddFileToCounters(1);
    ASSERT_THAT(CheckVolume().usage_differences, testing::SizeIs(1));
  });
  world_.RunFor(20 * kLeasePeriod);
  ExpectExactUsage();
  TakeBranchCounts();
  RunOffline();
  world_.RunFor(20 * kLeasePeriod);
  EXPECT_EQ(TakeBranchCounts()["quota.project_counted"], 0);
}

// Bug 3924.
TEST_P(OldUsageTest, RecountTakesFilesWithLinksInOtherProjects) {
  MakeProjects({"p", "q"});
  // Only the count of `p` then looks like one of that release.
  ASSERT_OK(Run(Projects(first_).RecountProject(root_, GetId("q"))));
  WriteFile("q/file", "x");
  ASSERT_OK(Run(first_.Link(root_, GetId("q/file"), GetEntry("p/link"))));
  const RecordAddress address = GetId("q/file").GetAddress();
  const auto read_project = [&] { return GetView().ReadRecord<Inode>(address).value().project; };
  RunOffline([&] { ASSERT_EQ(read_project(), 2); });
  world_.RunFor(20 * kLeasePeriod);
  EXPECT_EQ(read_project(), 1);
  ExpectExactUsage();
}

}  // namespace
}  // namespace diskbound
