// Damage of what snapshots own, on mounted nodes and in a repair.
#include <fstream>

#include "format/name_hash.h"
#include "format/reserved_records.h"
#include "format/version_records.h"
#include "node/api/backups.h"
#include "support/project_fixture.h"
#include "support/temporary_directory.h"
#include "tools/fsck/extract.h"
#include "tools/fsck/repair.h"
#include "tools/fsck/scrub.h"

namespace diskbound {
namespace {

class SnapshotRepairTest : public ProjectFixture {
 protected:
  ~SnapshotRepairTest() override { process_.Crash(); }

  void SetUp() override {
    ProjectFixture::SetUp();
    MakeProjects({"p"});
    for (size_t index = 0; index < 60; ++index) {
      const std::string name = std::to_string(index);
      WriteFile("p/" + name, tree_[name] = name);
    }
    TakeSnapshot("p", "s");
  }

  void ChangeFiles() {
    for (const auto& [name, contents] : tree_) {
      if (name.size() == 1) {
        WriteFile("p/" + name, "new");
      } else {
        RemoveFile("p/" + name);
      }
    }
    WaitForReclamation();
  }
  [[nodiscard]] VolumeView GetView() { return {lun_.GetStore(), first_.GetSuperblock()}; }
  BlockPointer GetRetention() {
    return SnapshotChecker(lun_.GetStore(), GetView()).ReadCatalog().snapshots.at(0).retention;
  }
  // Returns the address of a head with a list.
  RecordAddress FindUsedHead() {
    RecordAddress address = GetRetention().GetAddress();
    while (GetView().ReadRecord<RetentionHead>(address).value().first_block == kNoBlock) {
      ++address.sector;
    }
    return address;
  }
  Inode ReadOrphan(BlockNumber block) {
    return DecodeBody<Inode>(GetView().ReadImage(GetFirstSector(block)).value().body).value();
  }
  // Returns the orphans in the lists of all snapshots.
  std::vector<BlockNumber> ListRetainedBlocks() {
    std::vector<BlockNumber> blocks;
    const CatalogPage catalog = SnapshotChecker(lun_.GetStore(), GetView()).ReadCatalog();
    for (const SnapshotEntry& snapshot : catalog.snapshots) {
      for (size_t index = 0; index < kSectorsPerBlock; ++index) {
        BlockNumber block =
            GetView().ReadRecord<RetentionHead>(snapshot.retention.GetAddress(index))->first_block;
        while (block != kNoBlock) {
          const RetentionLinks links = ReadOrphan(block).retention_links;
          blocks.push_back(std::exchange(block, links.next_block));
          std::ranges::transform(links.members, std::back_inserter(blocks), &InodeBlock::block);
        }
      }
    }
    return blocks;
  }
  // Creates "p/d/file" and the snapshot "t". Then splits the directory's bucket, and returns the
  // file's new leaf, which the snapshot does not read.
  SectorNumber CreateLeafAfterSnapshot() {
    MakeDirectories({"p/d"});
    WriteFile("p/d/file", "contents");
    TakeSnapshot("p", "t");
    for (const auto& [name, contents] : tree_) {
      WriteFile("p/d/" + name, "");
    }
    WaitForReclamation();
    const InteriorBucket interior =
        GetView().ReadRecord<InteriorBucket>(GetId("p/d").GetAddress(kRootBucketIndex)).value();
    return NameHash("file", first_.GetSuperblock().volume_key).GetChildAddress(interior, 0).sector;
  }
  void ZeroSectors(SectorNumber sector, size_t count = 1) {
    lun_.GetStore().Write(sector, Bytes(count * kSectorSize));
  }
  void UnmountNodes() {
    CHECK(Run(first_.Unmount()));
    CHECK(Run(second_.Unmount()));
  }
  // Repairs the unmounted volume, and mounts `third_`.
  void RepairAndMount() {
    const RepairReport report = Run(RepairVolume(process_, first_device_)).value();
    EXPECT_FALSE(report.before.IsClean());
    CheckVolume();
    const EpochRecord record =
        GetView().ReadRecord<EpochRecord>(GetEpochAddresses(first_.GetSuperblock())[0]).value();
    EXPECT_EQ(record.last_unlisted_epoch, record.epoch);
    CHECK(Run(third_.Mount()));
  }
  Tree ReadRepairedSnapshot() { return ReadSnapshotTree(third_, "p/.snapshots/s"); }
  void ExpectDeletionFreesEverything() {
    ASSERT_OK(Run(Projects(third_).DeleteSnapshot(root_, LookUpPath(third_, "p")->id, {"s"})));
    WaitForReclamation();
    EXPECT_EQ(CheckVolume().orphan_block_count, 0);
  }

  Tree tree_;
  Filesystem third_{process_, first_device_, process_, "first"};
};
INSTANTIATE_TEST_SUITE_P(Fencing, SnapshotRepairTest, testing::Values(false), GetFencingModeName);

TEST_P(SnapshotRepairTest, ExtractCopiesEachSnapshot) {
  WriteFile("p/1", "second");
  TakeSnapshot("p", "t");
  ChangeFiles();
  UnmountNodes();
  const TemporaryDirectory directory;
  const auto output = directory.GetPath() / "output";
  const ExtractOptions options = {
      output, {"/p/.snapshots"}, [](const auto& path, const auto& reason) {
        ADD_FAILURE() << path << ": " << reason;
      }};
  ASSERT_OK(Run(ExtractFiles(process_, first_device_, options)));
  const auto read_tree = [&](const std::string& snapshot) {
    Tree tree;
    for (const auto& entry :
         std::filesystem::directory_iterator(output / "files/p/.snapshots" / snapshot)) {
      std::ifstream(entry.path()) >> tree[entry.path().filename()];
    }
    return tree;
  };
  EXPECT_EQ(read_tree("s"), tree_);
  tree_["1"] = "second";
  EXPECT_EQ(read_tree("t"), tree_);
}

TEST_P(SnapshotRepairTest, ScrubFindsADamagedRetainedFile) {
  const InodeId id = LookUpPath(first_, "p/42")->id;
  ChangeFiles();
  const AdminVolume volume = Run(AdminVolume::Open(process_, first_device_)).value();
  const auto scrub = [&](const std::string& path) {
    return Run(ScrubVolume(volume, {.path = path}));
  };
  EXPECT_EQ(scrub("/p/.snapshots/s")->inode_count, tree_.size() + 1);
  EXPECT_EQ(scrub("/p/.snapshots/s")->problem_count, 0);
  EXPECT_TRUE(HasErrorCode(scrub("/p/.snapshots/t"), ENOENT));
  ZeroSectors(id.GetAddress().sector);
  EXPECT_EQ(scrub("/")->problem_count, 0);
  const ScrubReport report = scrub("/p/.snapshots").value();
  ASSERT_EQ(report.problems.size(), 1);
  EXPECT_EQ(report.problems[0].path, "/p/.snapshots/s/42");
}

TEST_P(SnapshotRepairTest, LostRetentionBlockIsRebuilt) {
  ChangeFiles();
  UnmountNodes();
  const uint64_t retained_count = CheckVolume().orphan_block_count;
  ZeroSectors(GetRetention().GetAddress().sector, kSectorsPerBlock);
  RepairAndMount();
  EXPECT_EQ(CheckVolume().orphan_block_count, retained_count);
  EXPECT_EQ(ReadRepairedSnapshot(), tree_);
  ExpectDeletionFreesEverything();
}

TEST_P(SnapshotRepairTest, DamagedNodeLosesNoOtherOrphan) {
  ChangeFiles();
  UnmountNodes();
  const uint64_t retained_count = CheckVolume().orphan_inode_count;
  ZeroSectors(GetFirstSector(GetView().ReadRecord<RetentionHead>(FindUsedHead())->first_block));
  RepairAndMount();
  EXPECT_EQ(CheckVolume().orphan_inode_count, retained_count - 1);
  ExpectDeletionFreesEverything();
}

TEST_P(SnapshotRepairTest, LostEpochRecordsExceedEveryTag) {
  ChangeFiles();
  UnmountNodes();
  for (const RecordAddress address : GetEpochAddresses(first_.GetSuperblock())) {
    ZeroSectors(address.sector);
  }
  RepairAndMount();
  ASSERT_OK(Run(third_.Unlink(root_, {LookUpPath(third_, "p")->id, "1"})));
  WaitForReclamation();
  EXPECT_EQ(ReadRepairedSnapshot(), tree_);
}

TEST_P(SnapshotRepairTest, RepairedRecordKeepsItsCopy) {
  ChangeFiles();
  const RecordAddress address = GetId("p/1").GetAddress();
  UnmountNodes();
  RecordImage image = GetView().ReadImage(address.sector).value();
  Inode inode = GetView().ReadRecord<Inode>(address).value();
  ++inode.block_count;
  image.body = EncodeBody(inode);
  lun_.GetStore().Write(address.sector,
                        EncodeRecord(image, first_.GetSuperblock().volume_key, address.sector));
  RepairAndMount();
  EXPECT_EQ(ReadRepairedSnapshot(), tree_);
}

TEST_P(SnapshotRepairTest, LostBucketIsAnErrorAndNotEmpty) {
  const InodeId project = GetId("p");
  UnmountNodes();
  ZeroSectors(project.GetAddress(kRootBucketIndex).sector);
  RepairAndMount();
  EXPECT_EQ(RunForErrno(third_.ListDirectory(root_, LookUpPath(third_, "p/.snapshots/s")->id)),
            EIO);
}

TEST_P(SnapshotRepairTest, LeakedBucketIsAnErrorAndNotEmpty) {
  ASSERT_EQ(DeleteSnapshot("p", "s"), 0);
  MakeDirectories({"p/d"});
  for (const auto& [name, contents] : tree_) {
    MovePath("p/" + name, "p/d/" + name);
  }
  WaitForReclamation();
  TakeSnapshot("p", "s");
  ASSERT_OK(Run(first_.RemoveTree(root_, GetEntry("p/d"))));
  WaitForReclamation();
  UnmountNodes();
  // Garbage inodes own the directory's trie blocks.
  for (const BlockNumber block : ListRetainedBlocks()) {
    if (const Inode inode = ReadOrphan(block); inode.mode == 0 && !inode.is_copy) {
      ZeroSectors(GetFirstSector(block));
    }
  }
  RepairAndMount();
  EXPECT_EQ(RunForErrno(third_.ListDirectory(root_, LookUpPath(third_, "p/.snapshots/s/d")->id)),
            EIO);
}

TEST_P(SnapshotRepairTest, RemovalFromLostAndFoundKeepsTheSnapshot) {
  const SectorNumber sector = CreateLeafAfterSnapshot();
  const InodeId id = GetId("p/d/file");
  UnmountNodes();
  ZeroSectors(sector);
  RepairAndMount();
  const InodeId lost_and_found = LookUpPath(third_, "lost+found")->id;
  const auto listing = Run(third_.ListDirectory(root_, lost_and_found)).value();
  for (const DirectoryEntry& entry : listing->entries) {
    ASSERT_OK(Run(third_.Unlink(root_, {lost_and_found, entry.name})));
  }
  WaitForReclamation();
  EXPECT_THAT(ListRetainedBlocks(), testing::Contains(id.block));
  EXPECT_EQ(ReadSnapshotTree(third_, "p/.snapshots/t/d"), (Tree{{"file", "contents"}}));
}

TEST_P(SnapshotRepairTest, RemovalOfARebuiltDirectoryKeepsTheSnapshot) {
  const SectorNumber sector = CreateLeafAfterSnapshot();
  const InodeId id = GetId("p/d/file");
  // The rebuild moves the other leaves, with the file.
  ZeroSectors(SectorNumber(sector.GetValue() ^ 1));
  ASSERT_OK(Run(second_.RepairEntry(root_, GetEntry("p/d"))));
  ASSERT_OK(Run(first_.RemoveTree(root_, GetEntry("p/d"))));
  WaitForReclamation();
  EXPECT_THAT(ListRetainedBlocks(), testing::Contains(id.block));
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/t/d"), (Tree{{"file", "contents"}}));
}

TEST_P(SnapshotRepairTest, LostProjectRootKeepsTheOtherSnapshots) {
  MakeProjects({"other"});
  TakeSnapshot("other", "s");
  ChangeFiles();
  const InodeId other = GetId("other");
  UnmountNodes();
  ZeroSectors(other.GetAddress().sector, kSectorsPerBlock);
  RepairAndMount();
  WaitForReclamation();
  EXPECT_EQ(ReadRepairedSnapshot(), tree_);
}

TEST_P(SnapshotRepairTest, OrphansOfADamagedListLeaveTheQueue) {
  ZeroSectors(GetRetention().GetAddress().sector, kSectorsPerBlock);
  ChangeFiles();
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"), tree_);
  // Without a list they wait in the queue, and then move to that of any new snapshot.
  TakeSnapshot("p", "later");
  world_.RunFor(2 * first_.GetSuperblock().GetTiming().damage_retry_delay);
  WaitForReclamation();
  EXPECT_EQ(GetView().ReadRecord<Slot>(Superblock::GetSlotAddress(SlotIndex(0)))->orphan_count, 0);
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"), tree_);
  for (const std::string name : {"s", "later"}) {
    ASSERT_EQ(DeleteSnapshot("p", name), 0);
  }
  WaitForReclamation();
  EXPECT_EQ(CheckVolume().orphan_block_count, 0);
}

TEST_P(SnapshotRepairTest, ChangeHintsAreIncompleteAcrossARepair) {
  ChangeFiles();
  const InodeId root = GetId("p");
  const uint64_t old_id =
      Run(Projects(first_).ListProjects(root_, root, {true}))->projects[0].snapshots[0].id;
  UnmountNodes();
  ZeroSectors(FindUsedHead().sector);
  RepairAndMount();
  const auto list_hints = [&](uint64_t first_id, uint64_t second_id) {
    CHECK(
        Run(Projects(third_).CreateSnapshot(root_, root, {std::to_string(second_id), second_id})));
    return Run(Backups(third_).ListChangeHints(root_, root, {first_id, second_id})).value();
  };
  EXPECT_NE(list_hints(old_id, 1).failure, "");
  EXPECT_EQ(list_hints(1, 2).failure, "");
}

}  // namespace
}  // namespace diskbound
