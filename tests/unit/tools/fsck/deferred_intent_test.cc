// The tools on a volume with deferred intents.
#include "format/deferred_intents.h"
#include "format/format2_inode.h"
#include "support/run_diskbound.h"
#include "tools/fsck/repair.h"
#include "tools/fsck/scrub.h"
#include "tools/fsck/volume_reader.h"
#include "unit/tools/fsck/sample_volume.h"

namespace diskbound {
namespace {

// The live node has created "tile.png.tmp", and written its data and its deferred body.
class DeferredIntentToolTest : public testing::Test, public SampleVolume {
 protected:
  static constexpr uint64_t kSyncSequence = 1;
  static constexpr uint64_t kRenameSequence = 2;
  static constexpr uint64_t kSecondBodySequence = 4;

  DeferredIntentToolTest() {
    const Inode inode = GetInode(tile);
    device.sectors[body_sector] =
        EncodeDeferredBody(EncodeBody(inode), superblock.volume_key,
                           tile.GetAddress(kDeferredBodyIndex), {live, kSyncSequence});
    Put(tile.GetAddress(), created_inode);
    SetEntryIntent({EntryEffect::kRenameToStem, {live, kRenameSequence}});
    SetJournal({.last_sequence = 3});
  }

  void SetEntryIntent(EntryIntent intent) {
    Edit<LeafBucket>(column.GetAddress(kRootBucketIndex),
                     [&](LeafBucket& leaf) { leaf.entries.at(0).intent = intent; });
  }
  // Places an intent of the live node on the tile's inode.
  void BeginChange(absl::FunctionRef<void(Inode&)> edit) {
    auto inode = ReadResolvedRecord<Inode>(tile.GetAddress());
    Put(tile.GetAddress(), inode);
    edit(inode);
    PutIntent(tile.GetAddress(), {live, kRenameSequence + 3}, EncodeBody(inode));
  }
  void BeginRename() {
    BeginChange([](Inode& inode) { inode.has_committed_entry_intent = true; });
  }
  void PutBody(size_t index, uint64_t sequence, const Inode& inode) {
    const RecordAddress address = tile.GetAddress(index);
    device.sectors[address.sector] =
        EncodeDeferredBody(EncodeBody(inode), superblock.volume_key, address, {live, sequence});
  }
  // Gives the tile's first body a second intent, and returns the body that a rename writes for it.
  Inode AddSecondIntent() {
    auto renamed = ReadResolvedRecord<Inode>(tile.GetAddress());
    renamed.creator = live;
    Inode synced = renamed;
    synced.deferred_sequence = kSecondBodySequence;
    synced.uses_second_deferred_body = true;
    PutBody(kDeferredBodyIndex, kSyncSequence, synced);
    renamed.has_committed_entry_intent = true;
    return renamed;
  }
  // Stores the tile as format 2 did, with a change time `time_offset` after the modification time.
  void ConvertTileToFormat2(int64_t time_offset) {
    auto inode = ReadResolvedRecord<Inode>(tile.GetAddress());
    inode.creator = live;
    inode.change_time = inode.modification_time + time_offset;
    Put(tile.GetAddress(), Format2Inode{created_inode});
    device.sectors[body_sector] =
        EncodeDeferredBody(EncodeBody(Format2Inode{inode}), superblock.volume_key,
                           tile.GetAddress(kDeferredBodyIndex), {live, kSyncSequence});
  }
  void SetJournal(const Journal& journal) { Put(superblock.GetJournalAddress(live), journal); }
  // Repairs the volume after the loss of the live node's journal, and returns the column's entries.
  std::map<std::string, InodeId> RepairLostJournal(const Journal& backup) {
    Put(superblock.GetJournalBackupAddress(live).value(), JournalBackup{backup});
    FlipBit(superblock.GetJournalAddress(live).sector);
    EXPECT_THAT(runtime.Run(RepairVolume(runtime, device, {}, /*were_hosts_reset=*/true)),
                Succeeds());
    EXPECT_EQ(FormatProblems(Check()), "");
    const auto leaf = ReadResolvedRecord<LeafBucket>(column.GetAddress(kRootBucketIndex));
    std::map<std::string, InodeId> entries;
    for (const DirectoryEntry& entry : leaf.entries) {
      entries[entry.name] = entry.inode;
    }
    return entries;
  }
  template <typename Body>
  Body ReadResolvedRecord(RecordAddress address) {
    VolumeReader reader(volume, VolumeReader::Mode::kOffline);
    return DecodeBody<Body>(runtime.Run(reader.ReadRecord(address.sector)).value().body)
        .value_or(Body());
  }
  std::string FindDamagedPath() {
    return runtime.Run(ScrubVolume(volume)).value().problems.at(0).path;
  }

  const InodeId column = AddDirectory(root, "column");
  const InodeId tile = AddFile(column, "tile.png.tmp");
  const Inode created_inode = {.mode = GetInode(tile).mode,
                               .link_count = 1,
                               .writer = live,
                               .creator = live,
                               .deferred_sequence = kSyncSequence};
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
  device.sectors[body_sector] =
      EncodeDeferredBody(EncodeBody(GetInode(file)), superblock.volume_key,
                         tile.GetAddress(kDeferredBodyIndex), {live, 9});
  EXPECT_EQ(FindDamagedPath(), "/column/tile.png");
  EXPECT_THAT(GetProblemTypes(Check()), testing::Contains("dangling_entry"));
}

TEST_F(DeferredIntentToolTest, SecondBodyCountsOnceItHasCommitted) {
  const Inode renamed = AddSecondIntent();
  PutBody(kSecondDeferredBodyIndex, kSecondBodySequence, renamed);
  SetJournal({.last_sequence = 5, .uncommitted_offsets = {3, 1}});
  EXPECT_FALSE(ReadResolvedRecord<Inode>(tile.GetAddress()).has_committed_entry_intent);
  EXPECT_EQ(FormatProblems(Check()), "");
  SetJournal({.last_sequence = 6});
  EXPECT_EQ(ReadResolvedRecord<Inode>(tile.GetAddress()), renamed);
  EXPECT_EQ(FormatProblems(Check()), "");
}

TEST_F(DeferredIntentToolTest, BodyThatRefersToItselfIsDamage) {
  PutBody(kDeferredBodyIndex, kSyncSequence, created_inode);
  EXPECT_THAT(GetProblemTypes(Check()), testing::Contains("dangling_entry"));
}

TEST_F(DeferredIntentToolTest, LostJournalKeepsARenameWhoseBodyExists) {
  PutBody(kSecondDeferredBodyIndex, kSecondBodySequence, AddSecondIntent());
  EXPECT_EQ(RepairLostJournal({.last_sequence = 5, .uncommitted_offsets = {3, 1}}),
            (std::map<std::string, InodeId>{{"tile.png", tile}}));
}

TEST_F(DeferredIntentToolTest, LostJournalDoesNotRenameAFileWithoutASecondBody) {
  AddSecondIntent();
  // The backup predates the retry of a failed first commit, which has pruned the second intent.
  EXPECT_EQ(RepairLostJournal({.last_sequence = 5, .uncommitted_offsets = {4, 3}}),
            (std::map<std::string, InodeId>{{"tile.png.tmp", tile}}));
  EXPECT_GT(ReadResolvedRecord<Inode>(tile.GetAddress()).size, 0);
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

TEST_F(DeferredIntentToolTest, LostJournalDoesNotPublishAnUnsyncedFileOverAnother) {
  const InodeId published = AddFile(column, "tile.png");
  device.sectors[body_sector] = {};
  EXPECT_EQ(RepairLostJournal({.last_sequence = 3, .uncommitted_offsets = {2, 1}}),
            (std::map<std::string, InodeId>{{"tile.png", published}, {"tile.png.tmp", tile}}));
  EXPECT_TRUE(ReadResolvedRecord<Inode>(tile.GetAddress()).has_aborted_intent);
}

TEST_F(DeferredIntentToolTest, LostJournalReplacesNoFileWhoseUnlinkHasNotBegun) {
  BeginRename();
  const InodeId published = AddFile(column, "tile.png");
  EXPECT_EQ(RepairLostJournal({.last_sequence = 3, .uncommitted_offsets = {1}}),
            (std::map<std::string, InodeId>{{"tile.png", published}, {"tile.png.tmp", tile}}));
}

TEST_F(DeferredIntentToolTest, LostJournalKeepsTheReplacementOfAFileWithAnotherLinkInFormat2) {
  ConvertTileToFormat2(/*time_offset=*/0);
  BeginChange([](Inode& inode) { ++inode.change_time; });
  AddEntry(column, {"tile.png", file, DT_REG});
  const Inode unlinked = GetInode(file);
  EditInode(file, [](Inode& inode) { ++inode.link_count; });
  PutIntent(file.GetAddress(), {live, kRenameSequence + 2}, EncodeBody(unlinked));
  EXPECT_EQ(RepairLostJournal({.last_sequence = 3, .uncommitted_offsets = {1}}),
            (std::map<std::string, InodeId>{{"tile.png", tile}}));
}

TEST_F(DeferredIntentToolTest, LostJournalTakesNoOtherChangeOfTheTargetForItsUnlink) {
  const InodeId published = AddFile(column, "tile.png");
  Inode changed = GetInode(published);
  changed.mode = S_IFREG | S_IRUSR;
  PutIntent(published.GetAddress(), {live, kRenameSequence + 2}, EncodeBody(changed));
  BeginRename();
  EXPECT_EQ(RepairLostJournal({.last_sequence = 3, .uncommitted_offsets = {1}}),
            (std::map<std::string, InodeId>{{"tile.png", published}, {"tile.png.tmp", tile}}));
}

// Bug 702.
TEST_F(DeferredIntentToolTest, LostJournalDoesNotRenameAFileWithAnotherChange) {
  BeginChange([](Inode& inode) { inode.mode = S_IFREG | S_IRUSR; });
  EXPECT_EQ(RepairLostJournal({.last_sequence = 3, .uncommitted_offsets = {1}}),
            (std::map<std::string, InodeId>{{"tile.png.tmp", tile}}));
}

TEST_F(DeferredIntentToolTest, LostJournalKeepsAReplacementAfterBothFilesHaveChanged) {
  auto inode = ReadResolvedRecord<Inode>(tile.GetAddress());
  inode.has_committed_entry_intent = true;
  Put(tile.GetAddress(), inode);
  AddEntry(column, {"tile.png", file, DT_REG});
  EXPECT_EQ(RepairLostJournal({.last_sequence = 3, .uncommitted_offsets = {1}}),
            (std::map<std::string, InodeId>{{"tile.png", tile}}));
}

TEST_F(DeferredIntentToolTest, LostJournalDoesNotRenameAnUnchangedFileOfFormat2) {
  ConvertTileToFormat2(/*time_offset=*/0);
  EXPECT_EQ(RepairLostJournal({.last_sequence = 3, .uncommitted_offsets = {1}}),
            (std::map<std::string, InodeId>{{"tile.png.tmp", tile}}));
}

TEST_F(DeferredIntentToolTest, LostJournalKeepsTheRenameOfAFileOfFormat2) {
  ConvertTileToFormat2(/*time_offset=*/0);
  BeginChange([](Inode& inode) { ++inode.change_time; });
  EXPECT_EQ(RepairLostJournal({.last_sequence = 3, .uncommitted_offsets = {1}}),
            (std::map<std::string, InodeId>{{"tile.png", tile}}));
}

TEST_F(DeferredIntentToolTest, LostJournalGuessesNoNameForAChangedFileOfFormat2) {
  ConvertTileToFormat2(/*time_offset=*/0);
  BeginChange([](Inode& inode) {
    inode.mode = S_IFREG | 0444;
    ++inode.change_time;
  });
  EXPECT_THAT(RepairLostJournal({.last_sequence = 3, .uncommitted_offsets = {1}}),
              testing::IsEmpty());
  EXPECT_EQ(GetInode(tile).link_count, 1);
  EXPECT_EQ(GetInode(tile).mode, S_IFREG | 0444);
}

TEST_F(DeferredIntentToolTest, LostJournalGuessesNoNameForALockedFileOfFormat2) {
  ConvertTileToFormat2(/*time_offset=*/0);
  BeginChange([](Inode& inode) { ++inode.lock_epoch; });
  EXPECT_THAT(RepairLostJournal({.last_sequence = 3, .uncommitted_offsets = {1}}),
              testing::IsEmpty());
}

TEST_F(DeferredIntentToolTest, LostJournalGuessesNoNameAfterALinkAndAnUnlinkInFormat2) {
  ConvertTileToFormat2(/*time_offset=*/0);
  auto linked = ReadResolvedRecord<Inode>(tile.GetAddress());
  linked.link_count = 2;
  Put(tile.GetAddress(), linked);
  BeginChange([](Inode& inode) {
    inode.link_count = 1;
    ++inode.change_time;
  });
  EXPECT_THAT(RepairLostJournal({.last_sequence = 3, .uncommitted_offsets = {1}}),
              testing::IsEmpty());
}

// Bug 702. The sectors equal those of LostJournalKeepsTheRenameOfAFileOfFormat2.
TEST_F(DeferredIntentToolTest, OpenBugChmodToTheSameModeCountsAsARenameInFormat2) {
  ConvertTileToFormat2(/*time_offset=*/0);
  BeginChange([](Inode& inode) { ++inode.change_time; });
  EXPECT_EQ(RepairLostJournal({.last_sequence = 3, .uncommitted_offsets = {1}}).count("tile.png"),
            1);
}

TEST_F(DeferredIntentToolTest, LostJournalKeepsASyncedFileBelowTheOrdinaryAbortHorizon) {
  // Release 0.2.0 postdated the change time, and its rename wrote no inode.
  ConvertTileToFormat2(/*time_offset=*/250'000'000);
  EXPECT_EQ(
      RepairLostJournal({.last_sequence = 3, .abort_horizon = 4, .uncommitted_offsets = {2, 1}}),
      (std::map<std::string, InodeId>{{"tile.png", tile}}));
  EXPECT_GT(ReadResolvedRecord<Inode>(tile.GetAddress()).size, 0);
}

TEST_F(DeferredIntentToolTest, LostJournalDoesNotCommitARenameThatAPeerHasAborted) {
  BeginRename();
  EXPECT_EQ(RepairLostJournal({.last_sequence = 3,
                               .uncommitted_offsets = {1},
                               .deferred_abort_horizon = kRenameSequence}),
            (std::map<std::string, InodeId>{{"tile.png.tmp", tile}}));
}

TEST_F(DeferredIntentToolTest, LostJournalKeepsALongRunOfAborts) {
  RepairLostJournal({.last_sequence = 3, .abort_horizon = 40});
  const auto journal = ReadResolvedRecord<Journal>(superblock.GetJournalAddress(live));
  for (uint64_t sequence = 1; sequence <= 41; ++sequence) {
    EXPECT_EQ(journal.GetOutcome(sequence) == Outcome::kAborted, sequence > 3 && sequence <= 40);
  }
}

}  // namespace
}  // namespace diskbound
