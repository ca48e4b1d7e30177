// What snapshots and quotas show after online and offline repairs.
#include "base/coverage.h"
#include "format/rebuild_marks.h"
#include "node/api/backups.h"
#include "support/repair_fixture.h"

namespace diskbound {
namespace {

class RepairVersionsTest : public RepairFixture {
 protected:
  void SetUp() override {
    RepairFixture::SetUp();
    MakeProjects({"p", "q"});
    MakeDirectories({"p/d"});
    WriteFile("p/d/file", "old");
  }

  SectorNumber GetSector(const std::string& path, size_t index = 0) {
    return GetId(path).GetAddress(index).sector;
  }
  // Returns the path of the damaged part, without the leading slash.
  std::string RepairOnline(const EntryName& entry) {
    const Result<std::string> path = Run(second_.RepairEntry(root_, entry));
    EXPECT_THAT(path, Succeeds());
    return path && !path->empty() ? path->substr(1) : "";
  }
  std::string RebuildDirectory(const std::string& path) {
    const EntryName entry = GetEntry(path);
    RefuseSectors({GetSector(path, kDirectoryStateIndex)});
    const std::string isolated_path = RepairOnline(entry);
    Heal();
    return isolated_path;
  }
  // Returns "EIO" for any damage.
  std::string ReadSnapshotFile(const std::string& path) {
    const Result<Attributes> found = LookUpPath(second_, path);
    const Result<Bytes> data = found ? Run(second_.ReadSnapshotFile(found->id, 0, 1 << 20))
                                     : tl::unexpected(found.error());
    return data ? std::string(data->begin(), data->end()) : strerrorname_np(data.error().code);
  }
  void OverwriteRange(const std::string& path, uint64_t offset, std::string_view text) {
    const FileHandle handle = Run(first_.Open(root_, GetId(path), O_WRONLY)).value();
    CHECK(Run(first_.Write(root_, handle, offset, Bytes(text.begin(), text.end()))));
    CHECK(Run(first_.Sync(handle)));
    first_.Release(handle);
  }
  void ExpectNextSnapshotKeepsFile(const std::string& project, const std::string& path) {
    TakeSnapshot(project, "next");
    WriteFile(project + "/" + path, "new");
    EraseFreeBlocks();
    EXPECT_EQ(ReadSnapshotFile(project + "/.snapshots/next/" + path), "old");
  }
  void ExpectDeletionFreesAll(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      ASSERT_EQ(DeleteSnapshot("p", name), 0);
    }
    WaitForReclamation();
    EXPECT_EQ(CheckVolume().orphan_block_count, 0);
  }
  SectorNumber GetCopySector(const std::string& path) {
    return GetFirstSector(GetView().ReadImage(GetSector(path)).value().tag.copy_block) + 1;
  }
};

INSTANTIATE_TEST_SUITE_P(Fencing, RepairVersionsTest, testing::Values(false), GetFencingModeName);

TEST_P(RepairVersionsTest, RebuildUpdatesTheParentOfEachFile) {
  CHECK(Run(first_.Link(root_, GetId("p/d/file"), GetEntry("q/link"))));
  WriteFile("p/d/other", "");
  RebuildDirectory("p/d");
  RemoveFile("q/link");
  for (const std::string path : {"p/d/file", "p/d/other"}) {
    EXPECT_EQ(GetView().ReadRecord<Inode>(GetId(path).GetAddress())->parent, GetId("p/d"));
  }
}

// As the repairs of release 0.4.0 left it.
TEST_P(RepairVersionsTest, SnapshotKeepsAFileWithAWrongParent) {
  const InodeId id = GetId("p/d/file");
  const InodeId parent = GetId("q");
  RunOffline([&] { EditStoredInode(id, [&](Inode& inode) { inode.parent = parent; }); });
  ExpectNextSnapshotKeepsFile("p", "d/file");
}

TEST_P(RepairVersionsTest, SnapshotKeepsADeletedFileWithAWrongParent) {
  const InodeId id = GetId("p/d/file");
  const InodeId parent = GetId("q");
  RunOffline([&] { EditStoredInode(id, [&](Inode& inode) { inode.parent = parent; }); });
  TakeSnapshot("p", "s");
  RemoveFile("p/d/file");
  EraseFreeBlocks();
  EXPECT_EQ(ReadSnapshotFile("p/.snapshots/s/d/file"), "old");
}

TEST_P(RepairVersionsTest, OfflineRepairCorrectsWrongParentsAndTheUsage) {
  WriteFile("p/d/linked", "data");
  CHECK(Run(first_.Link(root_, GetId("p/d/linked"), GetEntry("p/link"))));
  const std::vector<InodeId> ids = {GetId("p/d/file"), GetId("p/d/linked")};
  const InodeId parent = GetId("q");
  RunOffline([&] {
    for (const InodeId id : ids) {
      EditStoredInode(id, [&](Inode& inode) { inode.parent = parent; });
    }
  });
  WriteFile("p/d/file", std::string(100'000, 'x'));
  const RepairReport report = RepairOffline();
  EXPECT_THAT(report.before.problems,
              testing::AllOf(testing::SizeIs(2), testing::Each(testing::Field(
                                                     &Problem::type, ProblemType::kWrongParent))));
  RemoveFile("p/link");
  ExpectExactUsage();
}

TEST_P(RepairVersionsTest, SnapshotKeepsAnIsolatedFileThatIsReadableAgain) {
  const EntryName entry = GetEntry("p/d/file");
  RefuseSectors({GetSector("p/d/file")});
  const std::string path = RepairOnline(entry);
  Heal();
  ExpectNextSnapshotKeepsFile("", path);
  RepairOnline(GetEntry(path));
  ExpectExactUsage();
}

TEST_P(RepairVersionsTest, SnapshotKeepsASubdirectoryThatWasUnreadableDuringTheRebuild) {
  MakeDirectories({"p/d/e"});
  MovePath("p/d/file", "p/d/e/file");
  const EntryName entry = GetEntry("p/d");
  RefuseSectors({GetSector("p/d", kDirectoryStateIndex), GetSector("p/d/e")});
  const std::string path = RepairOnline(entry);
  Heal();
  CHECK(Run(first_.SetAttributes(root_, GetId(path), {.mode = 0700})));
  ExpectNextSnapshotKeepsFile("p", "d/e/file");
}

TEST_P(RepairVersionsTest, RebuildMovesALeafWithMoreCopiesThanATransactionCanHave) {
  RemoveFile("p/d/file");
  Tree tree;
  for (char name = 'a'; name < 'a' + 24; ++name) {
    MakeDirectories({fmt::format("p/d/{}", name)});
    tree[fmt::format("{}/", name)] = "directory";
  }
  ASSERT_TRUE(GetView().ReadRecord<LeafBucket>(GetId("p/d").GetAddress(kRootBucketIndex)));
  TakeSnapshot("p", "before");
  RebuildDirectory("p/d");
  TakeSnapshot("p", "after");
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/before/d"), tree);
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/after/d"), tree);
}

TEST_P(RepairVersionsTest, QuotaOfTheVolumeDoesNotStopARebuild) {
  for (int index = 0; index < 30; ++index) {
    WriteFile(fmt::format("p/d/{}", index), "data");
  }
  CHECK(Run(Projects(first_).SetQuota(root_, GetId(""), {true, true, 0, 10})));
  WaitForReclamation();
  RepairOnline(GetEntry(RebuildDirectory("p/d")));
  WriteFile("p/d/file", std::string(100'000, 'x'));
  ExpectExactUsage();
}

TEST_P(RepairVersionsTest, SnapshotKeepsTheAttributesOfARebuiltDirectory) {
  CHECK(Run(first_.SetExtendedAttribute(root_, GetId("p/d"), "user.name", "old", 0)));
  TakeSnapshot("p", "s");
  const std::string path = RebuildDirectory("p/d");
  EXPECT_EQ(Run(first_.GetExtendedAttribute(root_, GetId("p/d"), "user.name")), "old");
  CHECK(Run(first_.RemoveExtendedAttribute(root_, GetId("p/d"), "user.name")));
  RepairOnline(GetEntry(path));
  CHECK(Run(first_.RemoveDirectory(root_, GetEntry(path))));
  EraseFreeBlocks();
  EXPECT_EQ(Run(first_.GetExtendedAttribute(root_, GetId("p/.snapshots/s/d"), "user.name")), "old");
}

TEST_P(RepairVersionsTest, SnapshotShowsAReplacedDirectoryAsEmpty) {
  const std::string path = RebuildDirectory("p/d");
  TakeSnapshot("", "s");
  EXPECT_EQ(ReadSnapshotTree(".snapshots/s/" + path), Tree());
}

TEST_P(RepairVersionsTest, SnapshotOfAnUnfinishedRebuildFailsAlsoAfterItsEnd) {
  const InodeId id = GetId("p/d");
  const EntryName entry = GetEntry("p/d");
  const SectorNumber parent_leaf = GetSector("p", kRootBucketIndex);
  lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    const bool is_sealed =
        GetView().ReadRecord<InteriorBucket>(id.GetAddress(kRootBucketIndex)).has_value();
    plan.is_refused = command.sector == id.GetAddress(kDirectoryStateIndex).sector ||
                      (is_sealed && command.sector == parent_leaf);
  });
  ASSERT_EQ(RunForErrno(second_.RepairEntry(root_, entry)), EIO);
  Heal();
  TakeSnapshot("p", "s");
  EXPECT_EQ(ReadSnapshotFile("p/.snapshots/s/d/file"), "EIO");
  RepairOnline(GetEntry(RepairOnline(entry)));
  RunOffline();
  EXPECT_EQ(ReadSnapshotFile("p/.snapshots/s/d/file"), "EIO");
}

TEST_P(RepairVersionsTest, CopiesOutlastTheLiveInode) {
  // A tree with a node, of whose data the live file replaces only a part.
  const std::string first(1 << 20, '1');
  WriteFile("p/d/file", first);
  TakeSnapshot("p", "first");
  OverwriteRange("p/d/file", 0, "2");
  TakeSnapshot("p", "second");
  OverwriteRange("p/d/file", 1, "3");
  TakeSnapshot("p", "third");
  const SectorNumber sector = GetSector("p/d/file");
  const auto expect_versions = [&] {
    EXPECT_TRUE(ReadSnapshotFile("p/.snapshots/first/d/file") == first);
    EXPECT_TRUE(ReadSnapshotFile("p/.snapshots/second/d/file") == "2" + first.substr(1));
    EXPECT_EQ(ReadSnapshotFile("p/.snapshots/third/d/file"), "EIO");
  };
  RefuseSectors({sector});
  expect_versions();
  Heal();
  RunOffline([&] { ZeroSectors(sector); });
  expect_versions();
  RepairOffline();
  EraseFreeBlocks();
  expect_versions();
  // The tag leads to the copies again, so readers need no search.
  EXPECT_NE(GetView().ReadImage(sector).value().tag.copy_block, kNoBlock);
  ExpectDeletionFreesAll({"second", "first", "third"});
}

TEST_P(RepairVersionsTest, RebuiltTreeHasNoHolesInASnapshot) {
  const std::string contents(1 << 20, '1');
  WriteFile("p/d/file", contents);
  TakeSnapshot("p", "intact");
  OverwriteRange("p/d/file", 0, "2");
  TakeSnapshot("p", "damaged");
  const Extent node = GetView().ReadRecord<Inode>(GetId("p/d/file").GetAddress())->extents.at(0);
  ASSERT_GT(node.height, 0);
  RepairOffline([&] { ZeroSectors(GetFirstSector(node.block)); });
  EraseFreeBlocks();
  EXPECT_TRUE(ReadSnapshotFile("p/.snapshots/intact/d/file") == contents);
  EXPECT_TRUE(ReadSnapshotFile("p/.snapshots/damaged/d/file") == "EIO");
  ExpectDeletionFreesAll({"intact", "damaged"});
}

TEST_P(RepairVersionsTest, LostBucketKeepsItsCopies) {
  TakeSnapshot("p", "first");
  WriteFile("p/d/second", "");
  TakeSnapshot("p", "second");
  const SectorNumber sector = GetSector("p/d", kRootBucketIndex);
  TakeSnapshot("", "volume");
  const Tree volume_tree = ReadSnapshotTree(".snapshots/volume");
  RepairOffline([&] { ZeroSectors(sector); });
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/first/d"), (Tree{{"file", "old"}}));
  EXPECT_EQ(ReadSnapshotFile("p/.snapshots/second/d/file"), "EIO");
  // It has no lost+found.
  EXPECT_EQ(ReadSnapshotTree(".snapshots/volume"), volume_tree);
  ExpectExactUsage();
}

TEST_P(RepairVersionsTest, LostDirectoryInodeKeepsItsCopiesAndItsFiles) {
  TakeSnapshot("p", "first");
  CHECK(Run(first_.SetAttributes(root_, GetId("p/d"), {.mode = 0750})));
  TakeSnapshot("p", "second");
  const SectorNumber sector = GetSector("p/d");
  RepairOffline([&] { ZeroSectors(sector); });
  EXPECT_EQ(LookUpPath(first_, "p/.snapshots/first/d")->mode, S_IFDIR | 0755);
  EXPECT_EQ(ReadSnapshotFile("p/.snapshots/second/d/file"), "old");
}

TEST_P(RepairVersionsTest, UnreadableCopyStopsNoChangeAndLosesNoVersion) {
  TakeSnapshot("p", "old");
  WriteFile("p/d/file", "second");
  TakeSnapshot("p", "second");
  WriteFile("p/d/file", "third");
  TakeSnapshot("p", "third");
  RefuseSectors({GetCopySector("p/d/file")});
  ASSERT_OK(TryWriteFile(first_, "p/d/file", "fourth"));
  Heal();
  ASSERT_EQ(DeleteSnapshot("p", "second"), 0);
  EraseFreeBlocks();
  EXPECT_EQ(ReadSnapshotFile("p/.snapshots/old/d/file"), "old");
  EXPECT_EQ(ReadSnapshotFile("p/.snapshots/third/d/file"), "third");
  ExpectDeletionFreesAll({"old", "third"});
}

// Bug 3861.
TEST_P(RepairVersionsTest, TwoUnreadableCopiesLoseNoVersion) {
  TakeBranchCounts();
  TakeSnapshot("p", "old");
  WriteFile("p/d/file", "second");
  TakeSnapshot("p", "second");
  WriteFile("p/d/file", "third");
  for (const auto& [name, next_text] : {std::pair("third", "fourth"), {"fourth", "fifth"}}) {
    TakeSnapshot("p", name);
    RefuseSectors({GetCopySector("p/d/file")});
    ASSERT_OK(TryWriteFile(first_, "p/d/file", next_text));
    Heal();
  }
  for (const std::string name : {"second", "third"}) {
    ASSERT_EQ(DeleteSnapshot("p", name), 0);
    EraseFreeBlocks();
    EXPECT_EQ(ReadSnapshotFile("p/.snapshots/old/d/file"), "old");
    EXPECT_EQ(ReadSnapshotFile("p/.snapshots/fourth/d/file"), "fourth");
  }
  // That search does not serve a directory's times, a recount or `extract`.
  EXPECT_EQ(TakeBranchCounts()["snapshot.lost_version_found"], 0);
  ExpectDeletionFreesAll({"old", "fourth"});
}

TEST_P(RepairVersionsTest, LostCopyHidesNoOlderOne) {
  TakeSnapshot("p", "old");
  WriteFile("p/d/file", "second");
  TakeSnapshot("p", "second");
  WriteFile("p/d/file", "third");
  const SectorNumber sector = GetCopySector("p/d/file");
  RepairOffline([&] { ZeroSectors(sector); });
  EXPECT_NE(GetCopySector("p/d/file"), sector);
  EXPECT_EQ(ReadSnapshotFile("p/.snapshots/old/d/file"), "old");
  EXPECT_EQ(ReadSnapshotFile("p/.snapshots/second/d/file"), "EIO");
  ExpectDeletionFreesAll({"old", "second"});
}

TEST_P(RepairVersionsTest, FilesOfARemovedDirectoryAreSalvagedIfEntriesAreLost) {
  const InodeId id = GetId("p/d/file");
  const SectorNumber leaf = GetSector("p/d", kRootBucketIndex);
  MakeDirectories({"removed"});
  const InodeId removed = GetId("removed");
  CHECK(Run(first_.RemoveDirectory(root_, GetEntry("removed"))));
  WaitForReclamation();
  const Superblock superblock = first_.GetSuperblock();
  const RepairReport report = RepairOffline([&] {
    // As after a rebuild by release 0.4.0.
    EditStoredInode(id, [&](Inode& inode) { inode.parent = removed; });
    ZeroSectors(leaf);
    ZeroSectors(superblock.GetGroupAddress(superblock.GetGroup(id.block)).sector);
  });
  ASSERT_THAT(report.salvaged_paths, testing::SizeIs(1));
  EXPECT_EQ(GetId(report.salvaged_paths.front()), id);
}

TEST_P(RepairVersionsTest, RepairThatStopsAtAnyWriteLosesNoVersion) {
  TakeSnapshot("p", "s");
  WriteFile("p/d/file", "new");
  WriteFile("p/d/second", "second");
  MakeDirectories({"p/e"});
  WriteFile("p/e/salvaged", "salvaged");
  TakeSnapshot("", "volume");
  const Tree volume_tree = ReadSnapshotTree(".snapshots/volume");
  TakeSnapshot("p", "t");
  const std::vector<SectorNumber> sectors = {GetSector("p/d/file"), GetSector("p/d"),
                                             GetSector("p/e", kRootBucketIndex)};
  std::optional<SectorStore> damaged;
  for (int write_count = 0, is_finished = 0; is_finished == 0 && !HasFailure(); write_count += 3) {
    SCOPED_TRACE(write_count);
    RepairOffline([&] {
      std::ranges::for_each(sectors, [&](SectorNumber sector) { ZeroSectors(sector); });
      damaged = damaged.value_or(lun_.GetStore());
      lun_.GetStore() = *damaged;
      int remaining_count = write_count;
      lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
        plan.is_refused = command.kind != Command::Kind::kRead && remaining_count-- <= 0;
      });
      is_finished = Run(RepairVolume(process_, first_device_, {}, true)).has_value() ? 1 : 0;
      Heal();
      CHECK(Run(RepairVolume(process_, first_device_, {}, /*were_hosts_reset=*/true)));
    });
    EraseFreeBlocks();
    EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s/d"), (Tree{{"file", "old"}}));
    EXPECT_EQ(ReadSnapshotFile("p/.snapshots/t/d/file"), "EIO");
    EXPECT_EQ(ReadSnapshotFile("p/.snapshots/t/d/second"), "second");
    EXPECT_EQ(ReadSnapshotFile("p/.snapshots/t/e/salvaged"), "EIO");
    EXPECT_EQ(ReadSnapshotTree(".snapshots/volume"), volume_tree);
    ExpectExactUsage();
  }
}

TEST_P(RepairVersionsTest, RebuildKeepsUnsyncedWritesAndUnwritableFiles) {
  WriteFile("p/d/unwritable", "old");
  const SectorNumber unwritable = GetSector("p/d/unwritable");
  const SectorNumber state = GetSector("p/d", kDirectoryStateIndex);
  std::vector<FileHandle> handles;
  for (const std::string path : {"p/d/file", "p/d/new.tmp"}) {
    handles.push_back(Run(first_.Create(root_, GetEntry(path), 0644, O_WRONLY))->handle);
    ASSERT_OK(Run(Append(first_, handles.back(), "+")));
  }
  const EntryName entry = GetEntry("p/d");
  lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.sector == state ||
                      (command.sector == unwritable && command.kind != Command::Kind::kRead);
  });
  const std::string path = RepairOnline(entry);
  for (const FileHandle handle : handles) {
    ASSERT_OK(Run(first_.Sync(handle)));
    first_.Release(handle);
  }
  Heal();
  RepairOnline(GetEntry(path));
  RepairOnline(GetEntry("p/d/unwritable"));
  TakeSnapshot("p", "s");
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s/d"),
            (Tree{{"file", "old+"}, {"new.tmp", "+"}, {"unwritable", "old"}}));
  ExpectExactUsage();
}

TEST_P(RepairVersionsTest, RepairOfAFullVolumeKeepsItsSnapshots) {
  TakeSnapshot("p", "s");
  WriteFile("p/d/file", "new");
  WriteFile("p/d/second", "second");
  TakeSnapshot("p", "t");
  for (int index = 0;
       TryWriteFile(first_, fmt::format("q/{}", index), std::string(1 << 20, 'f'));) {
    ++index;
  }
  const SectorNumber sector = GetSector("p/d/file");
  RepairOffline([&] { ZeroSectors(sector); });
  EXPECT_EQ(ReadSnapshotFile("p/.snapshots/s/d/file"), "old");
  EXPECT_EQ(ReadSnapshotFile("p/.snapshots/t/d/second"), "second");
  ExpectDeletionFreesAll({"s", "t"});
}

TEST_P(RepairVersionsTest, ProjectWithoutRootOrEntryGetsARootInLostAndFound) {
  MakeDirectories({"top"});
  MovePath("p", "top/p");
  TakeSnapshot("top/p", "s");
  RemoveFile("top/p/d/file");
  const SectorNumber root = GetSector("top/p");
  const SectorNumber leaf = GetSector("top", kRootBucketIndex);
  const RepairReport report = RepairOffline([&] {
    ZeroSectors(root, kSectorsPerBlock);
    ZeroSectors(leaf);
  });
  const std::string path = report.salvaged_paths.back();
  EXPECT_THAT(ListSnapshotNames(path), testing::ElementsAre("s"));
  EXPECT_EQ(ReadSnapshotFile(path + "/.snapshots/s/d/file"), "EIO");
  ASSERT_EQ(DeleteSnapshot(path, "s"), 0);
  ExpectExactUsage();
  EXPECT_EQ(CheckVolume().orphan_block_count, 0);
}

}  // namespace
}  // namespace diskbound
