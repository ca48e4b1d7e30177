// The later passes of a repair skip the files that the first has verified.
#include "tools/fsck/repair.h"
#include "unit/tools/fsck/damage_cases.h"

namespace diskbound {
namespace {

class RepairPassTest : public testing::Test, public SampleVolume {};

TEST_F(RepairPassTest, ReadsAnIntactFileOnce) {
  const InodeId kept = AddFile(root, "kept");
  const InodeId detached = AddFile(AddDirectory(outer, "directory"), "detached");
  FlipBit(outer.GetAddress(kRootBucketIndex).sector);
  FlipBit(GetFirstSector(GetInode(scene).extents[0].block));
  std::map<SectorNumber, size_t> read_counts;
  device.intercept = [&](const Command& command) {
    ++read_counts[command.sector];
    return std::nullopt;
  };
  const RepairReport report = runtime.Run(RepairVolume(runtime, device)).value();
  EXPECT_EQ(read_counts[kept.GetAddress().sector], 1);
  EXPECT_GT(report.salvaged_inode_count, 1);
  EXPECT_TRUE(report.after.IsClean());
  const CheckReport check = Check();
  EXPECT_TRUE(check.IsClean());
  EXPECT_EQ(report.after.used_block_count, check.used_block_count);
  EXPECT_EQ(report.after.used_inode_count, check.used_inode_count);
  EXPECT_EQ(GetInode(detached).link_count, 1);
}

TEST_F(RepairPassTest, SeesACommitBehindTheFirstPass) {
  const InodeId id = AddFile(root, "growing");
  // The first pass takes these blocks for leaked.
  const Extent extent = AddData(/*file_block=*/2, /*block_count=*/2);
  bool has_committed = false;
  device.intercept = [&](const Command& command) {
    if (command.kind != Command::Kind::kRead &&
        command.sector == superblock.GetJournalAddress(live).sector &&
        !std::exchange(has_committed, true)) {
      EditInode(id, [&](Inode& inode) {
        inode.extents.push_back(extent);
        inode.block_count += 2;
        inode.size = 4 * kBlockSize;
      });
      Edit<Journal>(superblock.GetJournalAddress(live),
                    [](Journal& journal) { ++journal.last_sequence; });
    }
    return std::nullopt;
  };
  const Result<RepairReport> report =
      runtime.Run(RepairVolume(runtime, device, {}, /*were_hosts_reset=*/true));
  ASSERT_TRUE(report) << report.error().ToString();
  EXPECT_TRUE(Check().IsClean());
}

}  // namespace
}  // namespace diskbound
