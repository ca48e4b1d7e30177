// Filesystem::RemoveTree, and the task that empties removed trees.
#include "support/project_fixture.h"
#include "testing/simulator/volume_view.h"

namespace diskbound {
namespace {

class RemoveTreeTest : public ProjectFixture {
 protected:
  // Creates `path` with two subdirectories. Each of the three has `count` files.
  Tree CreateTree(const std::string& path, size_t count = 3) {
    Tree tree = {{"a/", "directory"}, {"a/b/", "directory"}};
    MakeDirectories({path, path + "/a", path + "/a/b"});
    for (const char* prefix : {"", "a/", "a/b/"}) {
      for (size_t index = 0; index < count; ++index) {
        const std::string name = prefix + std::to_string(index);
        WriteFile(fmt::format("{}/{}", path, name), tree[name] = name);
      }
    }
    return tree;
  }
  int RemoveTree(const std::string& path, const Credentials& caller = {}) {
    return RunForErrno(first_.RemoveTree(caller, GetEntry(path)));
  }
  void ChangeAttributes(const std::string& path, const AttributeChanges& changes) {
    CHECK(Run(first_.SetAttributes(root_, GetId(path), changes)));
  }
  // Makes `user_` the owner of the directories of the tree "home/t".
  void CreateUserTree() {
    MakeDirectories({"home"});
    CreateTree("home/t");
    for (const char* path : {"home", "home/t", "home/t/a", "home/t/a/b"}) {
      ChangeAttributes(path, {.uid = user_.uid});
    }
  }
  // Appends to the file `path` until that fails, and returns the error code.
  int FillVolume(const std::string& path) {
    const OpenedFile file = Run(first_.Create(root_, GetEntry(path), 0644, O_WRONLY)).value();
    int code = 0;
    for (const size_t size : {size_t{1} << 20, kBlockSize}) {
      do {
        code = RunForErrno(first_.Write(root_, file.handle, std::nullopt, Bytes(size)));
      } while (code == 0);
    }
    CHECK(Run(first_.Sync(file.handle)));
    first_.Release(file.handle);
    return code;
  }
  // Removes the tree `path` while the inode `id` is invalid, and then restores that.
  void RemoveTreeDuringDamage(const std::string& path, InodeId id) {
    world_.RunFor(kLeasePeriod);
    Bytes image(kSectorSize);
    lun_.GetStore().Read(id.GetAddress().sector, image);
    lun_.GetStore().Write(id.GetAddress().sector, Bytes(kSectorSize));
    CHECK(RemoveTree(path) == 0);
    WaitForReclamation();
    lun_.GetStore().Write(id.GetAddress().sector, image);
  }
  void ExpectInodeCount(uint64_t count) {
    WaitForReclamation();
    const CheckReport report = CheckVolume();
    EXPECT_EQ(report.used_inode_count, count);
    EXPECT_EQ(report.orphan_inode_count, 0);
  }

  const Credentials user_ = {.uid = 7, .gid = 7};
};
INSTANTIATE_TEST_SUITE_P(Fencing, RemoveTreeTest, testing::Values(false), GetFencingModeName);

TEST_P(RemoveTreeTest, FreesEveryBlockAndStaysConsistentMeanwhile) {
  CreateTree("t", 100);
  ASSERT_EQ(RemoveTree("t"), 0);
  EXPECT_TRUE(HasErrorCode(LookUpPath(second_, "t"), ENOENT));
  for (int count = 0; count < 20; ++count) {
    world_.RunFor(kLeasePeriod / 20);
    CheckVolume();
  }
  ExpectInodeCount(0);
  EXPECT_EQ(CheckVolume().used_block_count, 0);
}

TEST_P(RemoveTreeTest, PeerFinishesAfterAnUnmount) {
  CreateTree("t");
  ASSERT_EQ(RemoveTree("t"), 0);
  ASSERT_OK(Run(first_.Unmount()));
  ExpectInodeCount(0);
}

TEST_P(RemoveTreeTest, OpenAndLinkedFilesSurvive) {
  CreateTree("t");
  ASSERT_OK(Run(first_.Link(root_, GetId("t/a/0"), MakeName("link"))));
  const FileHandle handle = Run(second_.Open(root_, GetId("t/a/1"), O_RDWR)).value();
  ASSERT_EQ(RemoveTree("t"), 0);
  WaitForReclamation();
  EXPECT_EQ(CheckVolume().orphan_inode_count, 1);
  EXPECT_EQ(LookUpPath(second_, "link")->link_count, 1);
  ASSERT_OK(Run(Append(second_, handle, "more")));
  ASSERT_OK(Run(second_.Sync(handle)));
  second_.Release(handle);
  ExpectInodeCount(1);
}

// Bugs 2434 and 2810. The second removal finds the checks enabled.
TEST_P(RemoveTreeTest, OpenFileAcceptsItsFirstChangeAtAnyTime) {
  for (int removal = 0; removal < 2; ++removal) {
    CreateTree("t", 20);
    std::vector<FileHandle> handles;
    handles.reserve(20);
    for (int index = 0; index < 20; ++index) {
      handles.push_back(
          Run(second_.Open(root_, GetId(fmt::format("t/a/{}", index)), O_RDWR)).value());
    }
    ASSERT_EQ(RemoveTree("t"), 0);
    for (const FileHandle handle : handles) {
      ASSERT_OK(Run(Append(second_, handle, "more")));
      ASSERT_OK(Run(second_.Sync(handle)));
      second_.Release(handle);
      world_.RunFor(kLeasePeriod / 20);
    }
    ExpectInodeCount(0);
  }
}

// Bug 2658.
TEST_P(RemoveTreeTest, OpenFailsUnlessTheFileIsKept) {
  constexpr int kFileCount = 40;
  CreateTree("t", kFileCount);
  std::vector<InodeId> files;
  files.reserve(kFileCount);
  for (int index = 0; index < kFileCount; ++index) {
    files.push_back(GetId(fmt::format("t/{}", index)));
  }
  ASSERT_EQ(RemoveTree("t"), 0);
  uint64_t open_count = 0;
  for (const InodeId file : files) {
    const int code = RunForErrno(second_.Open(root_, file, O_RDONLY));
    EXPECT_TRUE(code == 0 || code == ESTALE) << code;
    open_count += code == 0 ? 1 : 0;
    world_.RunFor(kLeasePeriod / kFileCount);
  }
  WaitForReclamation();
  EXPECT_EQ(CheckVolume().orphan_inode_count, open_count);
}

TEST_P(RemoveTreeTest, FreedFilesAndBucketsRefuseChanges) {
  CreateTree("t", 40);
  const InodeId file = LookUpPath(second_, "t/0")->id;
  const InodeId directory = GetId("t");
  ASSERT_EQ(RemoveTree("t"), 0);
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(RunForErrno(second_.Link(root_, file, MakeName("link"))), ESTALE);
    EXPECT_EQ(RunForErrno(second_.SetAttributes(root_, file, {.size = 0})), ESTALE);
    WaitForReclamation();
  }
  // The node has cached the directory's inode and this leaf.
  EXPECT_EQ(RunForErrno(second_.Unlink(root_, {directory, "0"})), ENOENT);
  ExpectInodeCount(0);
}

// Bug 2321.
TEST_P(RemoveTreeTest, FileOfAnUnreadableRemovedTreeRefusesChanges) {
  CreateTree("t", 40);
  const InodeId file = LookUpPath(second_, "t/0")->id;
  const SectorNumber sector = GetId("t").GetAddress().sector;
  ASSERT_EQ(RemoveTree("t"), 0);
  lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.kind == Command::Kind::kRead && command.sector <= sector &&
                      sector < command.sector + command.data.size() / kSectorSize;
  });
  EXPECT_EQ(RunForErrno(second_.Link(root_, file, MakeName("link"))), EIO);
  EXPECT_EQ(RunForErrno(second_.SetAttributes(root_, file, {.size = 0})), EIO);
  lun_.SetInterceptor(nullptr);
  ExpectInodeCount(0);
}

TEST_P(RemoveTreeTest, DirectoryWithADamagedInodeIsRepairedAfterARemoval) {
  CreateTree("t");
  ASSERT_EQ(RemoveTree("t/a"), 0);
  WaitForReclamation();
  lun_.GetStore().Write(GetId("t").GetAddress().sector, Bytes(kSectorSize));
  ASSERT_OK(Run(second_.RepairEntry(root_, MakeName("t"))));
  ASSERT_OK(TryWriteFile(first_, "t/0", "new"));
  ASSERT_OK(TryWriteFile(second_, "t/1", "new"));
}

TEST_P(RemoveTreeTest, UserNeedsThePermissionsOfOrdinaryCalls) {
  CreateUserTree();
  EXPECT_EQ(RemoveTree("home", user_), EACCES);
  EXPECT_EQ(RemoveTree("home/t/0", user_), ENOTDIR);
  ChangeAttributes("home/t/a/b", {.uid = 8});
  EXPECT_EQ(RemoveTree("home/t", user_), EACCES);
  ChangeAttributes("home/t/a/b", {.mode = 01777});
  EXPECT_EQ(RemoveTree("home/t", user_), EPERM);
  ChangeAttributes("home/t/a/b", {.mode = 0777});
  ChangeAttributes("home/t/a/b/1", {.flags = ProtectionFlags{.is_immutable = true}});
  EXPECT_EQ(RemoveTree("home/t"), EPERM);
  ChangeAttributes("home/t/a/b/1", {.flags = ProtectionFlags()});
  MakeDirectories({"home/t/empty"});
  EXPECT_EQ(RemoveTree("home/t", user_), 0);
  ExpectInodeCount(1);
}

TEST_P(RemoveTreeTest, WhatIsProtectedLaterMovesToLostAndFound) {
  CreateUserTree();
  const InodeId directory = GetId("home/t/a/b");
  const InodeId file = GetId("home/t/a/0");
  ASSERT_EQ(RemoveTree("home/t", user_), 0);
  ASSERT_OK(Run(second_.SetAttributes(root_, directory, {.uid = 8})));
  ASSERT_OK(
      Run(second_.SetAttributes(root_, file, {.flags = ProtectionFlags{.is_immutable = true}})));
  ExpectInodeCount(7);
  ASSERT_OK(LookUpPath(second_, fmt::format("lost+found/unremoved-{}/2", directory.block)));
  ASSERT_OK(LookUpPath(second_, fmt::format("lost+found/unremoved-{}", file.block)));
}

TEST_P(RemoveTreeTest, DamagedInodeDoesNotStopTheRemoval) {
  CreateTree("t");
  const InodeId file = GetId("t/a/0");
  world_.RunFor(kLeasePeriod);
  lun_.GetStore().Write(file.GetAddress().sector, Bytes(kSectorSize));
  ASSERT_EQ(RemoveTree("t"), 0);
  WaitForReclamation();
  EXPECT_EQ(Run(second_.ListDirectory(root_, GetId("lost+found"))).value()->entries.at(0).name,
            fmt::format("damaged-{}", file.block));
  EXPECT_EQ(Run(second_.GetSpaceStatistics())->inode_count, 3);
}

TEST_P(RemoveTreeTest, RemovalWaitsForAnUnreadableSubdirectory) {
  CreateTree("t");
  RemoveTreeDuringDamage("t", GetId("t/a"));
  // Only an empty lost+found is left.
  ExpectInodeCount(1);
}

// Bug 2147.
TEST_P(RemoveTreeTest, UnreadableSubdirectoryKeepsNoOtherEntry) {
  CreateTree("t", 100);
  CreateTree("t/other");
  const SectorNumber sector = GetId("t/a/b").GetAddress().sector;
  world_.RunFor(kLeasePeriod);
  lun_.GetStore().Write(sector, Bytes(kSectorSize));
  ASSERT_EQ(RemoveTree("t"), 0);
  WaitForReclamation();
  // The root, lost+found, "t/a", and "t/a/b" with its files.
  EXPECT_EQ(Run(second_.GetSpaceStatistics())->inode_count, 4 + 100);
}

// Bug 2147.
TEST_P(RemoveTreeTest, DamagedBucketKeepsOnlyItsOwnEntries) {
  CreateTree("t", 100);
  world_.RunFor(kLeasePeriod);
  const VolumeView view(lun_.GetStore(), first_.GetSuperblock());
  RecordAddress leaf = GetId("t/a/b").GetAddress(kRootBucketIndex);
  while (const auto interior = view.ReadRecord<InteriorBucket>(leaf)) {
    leaf = interior->children.GetAddress();
  }
  const size_t entry_count = view.ReadRecord<LeafBucket>(leaf)->entries.size();
  lun_.GetStore().Write(leaf.sector, Bytes(kSectorSize));
  ASSERT_EQ(RemoveTree("t"), 0);
  WaitForReclamation();
  // With the root and "t/a/b".
  EXPECT_EQ(Run(second_.GetSpaceStatistics())->inode_count, 2 + entry_count);
}

TEST_P(RemoveTreeTest, SnapshotKeepsAFileThatWasUnreadableDuringTheRemoval) {
  MakeProjects({"p"});
  const Tree tree = CreateTree("p/t");
  TakeSnapshot("p", "s");
  const InodeId file = GetId("p/t/0");
  RemoveTreeDuringDamage("p/t", file);
  const uint64_t retained_count = CheckVolume().orphan_inode_count;
  RemoveFile(fmt::format("lost+found/damaged-{}", file.block));
  WaitForReclamation();
  EXPECT_EQ(CheckVolume().orphan_inode_count, retained_count + 1);
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s/t"), tree);
}

TEST_P(RemoveTreeTest, ProjectsAreRefused) {
  CreateTree("t");
  MakeProjects({"t/a/p"});
  EXPECT_EQ(RemoveTree("t"), EBUSY);
  EXPECT_EQ(RemoveTree("t/a/p"), EBUSY);
}

TEST_P(RemoveTreeTest, OnlyTheSnapshotsOfItsProjectRetainATree) {
  MakeProjects({"p", "q"});
  const Tree tree = CreateTree("p/t", 40);
  CreateTree("q/t", 40);
  TakeSnapshot("p", "s");
  ASSERT_EQ(RemoveTree("q/t"), 0);
  ExpectInodeCount(2 + 1 + tree.size());
  ASSERT_EQ(RemoveTree("p/t"), 0);
  WaitForReclamation();
  CreateTree("q/t", 40);
  // Overwrites the free blocks.
  ASSERT_EQ(FillVolume("filler"), ENOSPC);
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s/t"), tree);
  RemoveFile("filler");
  ASSERT_EQ(DeleteSnapshot("p", "s"), 0);
  ExpectInodeCount(2 + 1 + tree.size());
}

TEST_P(RemoveTreeTest, WorksOnAFullVolume) {
  CreateTree("t", 100);
  ASSERT_EQ(FillVolume("filler"), ENOSPC);
  ASSERT_EQ(RemoveTree("t"), 0);
  ExpectInodeCount(1);
}

TEST_P(RemoveTreeTest, RetainedTreeDoesNotPostponeEnospc) {
  const Tree tree = CreateTree("t", 100);
  ASSERT_OK(Run(first_.Link(root_, GetId("t/a/b/0"), MakeName("link"))));
  TakeSnapshot("", "s");
  ASSERT_EQ(FillVolume("filler"), ENOSPC);
  ASSERT_EQ(RemoveTree("t"), 0);
  for (int count = 0; count < 5; ++count) {
    world_.RunFor(kLeasePeriod);
    EXPECT_EQ(FillVolume("filler"), ENOSPC);
  }
  EXPECT_EQ(ReadSnapshotTree(".snapshots/s/t"), tree);
  ASSERT_EQ(DeleteSnapshot("", "s"), 0);
  world_.RunFor(first_.GetSuperblock().GetTiming().damage_retry_delay);
  ExpectInodeCount(2);
}

TEST_P(RemoveTreeTest, FullVolumeGetsBackWhatNoSnapshotRetains) {
  const Tree tree = CreateTree("t", 100);
  TakeSnapshot("", "s");
  ASSERT_EQ(FillVolume("t/a/b/filler"), ENOSPC);
  ASSERT_EQ(RemoveTree("t"), 0);
  WaitForReclamation();
  ASSERT_OK(TryWriteFile(first_, "new", std::string(1 << 20, 'x')));
  EXPECT_EQ(ReadSnapshotTree(".snapshots/s/t"), tree);
  CheckVolume();
}

// Bug 3984.
TEST_P(RemoveTreeTest, AbortedRenameIsRepeatedAfterTheRemovalOfItsTarget) {
  MakeDirectories({"t", "source", "target"});
  ASSERT_EQ(RemoveTree("t"), 0);
  WaitForReclamation();
  const InodeId source_id = GetId("source");
  const SectorNumber target_sector = GetId("target").GetAddress().sector;
  const EntryName source = MakeName("source");
  const EntryName target = MakeName("target");
  // The peer aborts the rename between its intents and its commit checks.
  const auto is_delayed = std::make_shared<bool>();
  InterceptFirst([=](const LunCommand& command, CommandPlan& plan) {
    if (command.kind == Command::Kind::kCompareAndWrite && command.sector == target_sector &&
        !std::exchange(*is_delayed, true)) {
      plan.reply_delay = kLeasePeriod / 4;
    }
  });
  const auto result = world_.Start(process_, first_.Rename(root_, source, target, RenameMode()));
  world_.RunFor(kLeasePeriod / 100);
  ASSERT_TRUE(*is_delayed);
  ASSERT_OK(Run(second_.RemoveDirectory(root_, target)));
  ASSERT_FALSE(result->has_value());
  world_.RunFor(kLeasePeriod);
  ASSERT_TRUE(result->has_value());
  ASSERT_OK(result->value());
  EXPECT_EQ(GetId("target"), source_id);
  ExpectInodeCount(1);
}

// Bug 2654.
TEST_P(RemoveTreeTest, LinksThatNeedACopyKeepNoOtherFileOnAFullVolume) {
  MakeDirectories({"t"});
  for (int index = 0; index < 100; ++index) {
    WriteFile(fmt::format("t/{}", index), "data");
    ASSERT_OK(Run(first_.Link(root_, GetId(fmt::format("t/{}", index)),
                              GetEntry(fmt::format("t/{}.link", index)))));
  }
  TakeSnapshot("", "s");
  const Tree tree = ReadSnapshotTree(".snapshots/s/t");
  ASSERT_EQ(FillVolume("t/filler"), ENOSPC);
  ASSERT_EQ(RemoveTree("t"), 0);
  WaitForReclamation();
  ASSERT_OK(TryWriteFile(first_, "new", std::string(1 << 20, 'x')));
  EXPECT_EQ(ReadSnapshotTree(".snapshots/s/t"), tree);
  CheckVolume();
}

}  // namespace
}  // namespace diskbound
