// The tools on a volume with deferred intents.
#include "format/deferred_intents.h"
#include "support/run_diskbound.h"
#include "tools/fsck/repair.h"
#include "tools/fsck/scrub.h"
#include "unit/tools/fsck/sample_volume.h"

namespace diskbound {
namespace {

// The live node has created "tile.png.tmp", and written its data and its deferred body.
class DeferredIntentToolTest : public testing::Test, public SampleVolume {
 protected:
  static constexpr uint64_t kSyncSequence = 1;
  static constexpr uint64_t kRenameSequence = 2;

  DeferredIntentToolTest() {
    Inode inode = GetInode(tile);
    device.sectors[body_sector] = EncodeDeferredBody(EncodeBody(inode), superblock.volume_key,
                                                     tile.GetAddress(), {live, kSyncSequence});
    Put(tile.GetAddress(), Inode{.mode = inode.mode,
                                 .link_count = 1,
                                 .writer = live,
                                 .creator = live,
                                 .deferred_sequence = kSyncSequence});
    SetEntryIntent({EntryEffect::kRenameToStem, {live, kRenameSequence}});
    SetJournal({.last_sequence = 3});
  }

  void SetEntryIntent(EntryIntent intent) {
    Edit<LeafBucket>(column.GetAddress(kRootBucketIndex),
                     [&](LeafBucket& leaf) { leaf.entries.at(0).intent = intent; });
  }
  void SetJournal(const Journal& journal) { Put(superblock.GetJournalAddress(live), journal); }
  std::string FindDamagedPath() {
    return runtime.Run(ScrubVolume(volume)).value().problems.at(0).path;
  }

  const InodeId column = AddDirectory(root, "column");
  const InodeId tile = AddFile(column, "tile.png.tmp");
  const SectorNumber body_sector = tile.GetAddress(kDeferredBodyIndex).sector;
  const SectorNumber data_sector = GetFirstSector(GetInode(tile).extents.at(0).block);
};

TEST_F(DeferredIntentToolTest, CommittedIntentsGiveTheFileItsDataAndName) {
  EXPECT_EQ(FormatProblems(Check()), "");
  FlipBit(data_sector);
  EXPECT_EQ(Check().problems.at(0).path, "/column/tile.png");
  EXPECT_EQ(FindDamagedPath(), "/column/tile.png");
}

TEST_F(DeferredIntentToolTest, PendingIntentsHaveNoEffect) {
  FlipBit(data_sector);
  SetJournal({.last_sequence = 3, .uncommitted_offsets = {1}});
  EXPECT_EQ(Check().problems.at(0).path, "/column/tile.png.tmp");
  SetJournal({.last_sequence = 3, .uncommitted_offsets = {2, 1}});
  EXPECT_THAT(GetProblemTypes(Check()), testing::ElementsAre("leaked_block", "wrong_usage"));
}

TEST_F(DeferredIntentToolTest, ScrubIsNotMisledByAPrunedIntent) {
  FlipBit(data_sector);
  device.intercept = [&](const Command& command) {
    if (command.sector == superblock.GetJournalAddress(live).sector) {
      SetEntryIntent({});
      SetJournal({.last_sequence = 4, .max_pruned_sequence = kRenameSequence});
    }
    return std::nullopt;
  };
  EXPECT_EQ(FindDamagedPath(), "/column/tile.png.tmp");
}

TEST_F(DeferredIntentToolTest, BodyOfAnotherIntentIsDamageNotAnEmptyFile) {
  device.sectors[body_sector] = EncodeDeferredBody(
      EncodeBody(GetInode(file)), superblock.volume_key, tile.GetAddress(), {live, 9});
  EXPECT_EQ(FindDamagedPath(), "/column/tile.png");
  EXPECT_THAT(GetProblemTypes(Check()), testing::Contains("dangling_entry"));
}

TEST_F(DeferredIntentToolTest, RepairFreesNoInodeWhoseBodyCanStillLand) {
  SetJournal({.last_sequence = 3, .uncommitted_offsets = {2, 1}});
  FlipBit(tile.GetAddress().sector);
  EXPECT_TRUE(HasErrorCode(
      runtime.Run(RepairVolume(runtime, device, {}, /*were_hosts_reset=*/false)), EPERM));
  ASSERT_THAT(runtime.Run(RepairVolume(runtime, device, {}, /*were_hosts_reset=*/true)),
              Succeeds());
  EXPECT_EQ(FormatProblems(Check()), "");
}

}  // namespace
}  // namespace diskbound
