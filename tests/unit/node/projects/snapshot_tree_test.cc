#include <sys/xattr.h>
#include <unistd.h>

#include "format/snapshot_ids.h"
#include "support/project_fixture.h"

namespace diskbound {
namespace {

using SnapshotTreeTest = ProjectFixture;
INSTANTIATE_TEST_SUITE_P(Fencing, SnapshotTreeTest, testing::Values(false), GetFencingModeName);

TEST_P(SnapshotTreeTest, ShowsTheFilesOfItsCut) {
  MakeProjects({"p"});
  MakeDirectories({"p/d"});
  Tree expected = {{"d/", "directory"}};
  for (int index = 0; index < 200; ++index) {
    const std::string name = fmt::format("d/{}.png", index);
    WriteFile("p/" + name, expected[name] = name);
  }
  TakeSnapshot("p", "old");
  for (int index = 0; index < 200; ++index) {
    const std::string path = fmt::format("p/d/{}.png", index);
    index % 10 == 0 ? WriteFile(path, "new") : RemoveFile(path);
  }
  WriteFile("p/added", "new");
  WaitForReclamation();
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/old"), expected);
  CheckVolume();
}

TEST_P(SnapshotTreeTest, KeepsDirectoryTimesThatAChangeHasPrefetched) {
  MakeProjects({"project"});
  const InodeId id = GetId("project");
  const int64_t old_time = Run(first_.GetAttributes(id))->modification_time;
  TakeSnapshot("project", "old");
  const PathHint hint = {.directory = id, .names = {"file"}, .changes_entry = true};
  ASSERT_TRUE(HasErrorCode(
      Run(first_.Lookup(root_, {id, "file"}, first_.BeginWalk(root_, {&hint, 1}))), ENOENT));
  ASSERT_OK(Run(first_.MakeNode(root_, {id, "file"}, S_IFREG | 0644)));
  EXPECT_GT(Run(second_.GetAttributes(id))->modification_time, old_time);
  EXPECT_EQ(Run(second_.GetAttributes(GetId("project/.snapshots/old")))->modification_time,
            old_time);
}

TEST_P(SnapshotTreeTest, KeepsLinksAttributesHolesAndTimes) {
  MakeProjects({"p"});
  ASSERT_OK(Run(first_.MakeSymlink(root_, GetEntry("p/link"), "target")));
  WriteFile("p/file", "data");
  const InodeId id = GetId("p/file");
  ASSERT_OK(Run(first_.SetAttributes(root_, id, {.size = 1 << 20})));
  ASSERT_OK(Run(first_.SetExtendedAttribute(root_, id, "user.key", "old", 0)));
  const Attributes directory = Run(first_.GetAttributes(GetId("p"))).value();
  TakeSnapshot("p", "old");
  ASSERT_OK(Run(first_.SetExtendedAttribute(root_, id, "user.key", "new", 0)));
  RemoveFile("p/link");
  WaitForReclamation();

  const InodeId old_id = GetId("p/.snapshots/old/file");
  EXPECT_NE(old_id.block, id.block);
  EXPECT_EQ(Run(first_.GetExtendedAttribute(root_, old_id, "user.key")).value(), "old");
  EXPECT_EQ(Run(first_.SeekInSnapshotFile(old_id, 0, SeekTarget::kHole)).value(), kBlockSize);
  EXPECT_EQ(RunForErrno(first_.SeekInSnapshotFile(old_id, kBlockSize, SeekTarget::kData)), ENXIO);
  EXPECT_EQ(Run(first_.ReadLink(GetId("p/.snapshots/old/link"))).value(), "target");
  const Attributes old_root = Run(first_.GetAttributes(GetId("p/.snapshots/old"))).value();
  EXPECT_EQ(old_root.modification_time, directory.modification_time);
  EXPECT_EQ(old_root.parent, GetId("p/.snapshots"));
}

TEST_P(SnapshotTreeTest, AppliesThePermissionsOfItsCut) {
  const Credentials user = {.uid = 7, .gid = 7};
  MakeProjects({"p"});
  MakeDirectories({"p/private"});
  WriteFile("p/private/file", "secret");
  WriteFile("p/file", "secret");
  for (const auto& [path, mode] : {std::pair("p/private", 0700), {"p/file", 0600}}) {
    ASSERT_OK(Run(first_.SetAttributes(root_, GetId(path), {.mode = mode})));
  }
  TakeSnapshot("p", "old");
  for (const char* path : {"p/private", "p/file"}) {
    ASSERT_OK(Run(first_.SetAttributes(root_, GetId(path), {.mode = 0777})));
  }
  EXPECT_TRUE(HasErrorCode(LookUpPath(second_, "p/.snapshots/old/private/file", user), EACCES));
  EXPECT_EQ(RunForErrno(second_.ListDirectory(user, GetId("p/.snapshots/old/private"))), EACCES);
  EXPECT_EQ(RunForErrno(second_.CheckAccess(user, GetId("p/.snapshots/old/file"), R_OK)), EACCES);

  ASSERT_OK(LookUpPath(second_, "p/.snapshots/old", user));
  ASSERT_OK(Run(first_.SetAttributes(root_, GetId("p"), {.mode = 0700})));
  EXPECT_TRUE(HasErrorCode(LookUpPath(second_, "p/.snapshots", user), EACCES));
}

TEST_P(SnapshotTreeTest, RefusesChanges) {
  MakeProjects({"p"});
  WriteFile("p/file", "data");
  TakeSnapshot("p", "old");
  const InodeId id = GetId("p/.snapshots/old/file");
  EXPECT_EQ(RunForErrno(first_.Unlink(root_, GetEntry("p/.snapshots/old/file"))), EROFS);
  EXPECT_EQ(RunForErrno(first_.SetAttributes(root_, id, {.size = 0})), EROFS);
  EXPECT_EQ(RunForErrno(first_.Open(root_, id, O_WRONLY)), EROFS);
  EXPECT_EQ(RunForErrno(first_.Link(root_, id, GetEntry("p/link"))), EROFS);
  EXPECT_EQ(RunForErrno(first_.MakeNode(root_, GetEntry("p/.snapshots/new"), S_IFDIR)), EROFS);
  EXPECT_EQ(RunForErrno(first_.Rename(root_, GetEntry("p/file"), GetEntry("p/.snapshots"),
                                      RenameMode::kReplace)),
            EROFS);
}

TEST_P(SnapshotTreeTest, ListsNoLocks) {
  MakeProjects({"q"});
  WriteFile("q/file", "contents");
  TakeSnapshot("q", "s");
  for (const char* path : {"q/.snapshots", "q/.snapshots/s/file"}) {
    const auto locks = Run(first_.ListLocks(GetId(path)));
    ASSERT_OK(locks);
    EXPECT_TRUE(locks->empty());
  }
}

TEST_P(SnapshotTreeTest, OnlyTheRootOfAProjectHasTheDirectory) {
  MakeDirectories({"d", "d/.snapshots"});
  EXPECT_TRUE(HasErrorCode(LookUpPath(first_, ".snapshots"), ENOENT));
  ASSERT_OK(Run(Projects(first_).CreateProject(root_, GetId("d"))));
  EXPECT_FALSE(IsSnapshotInode(GetId("d/.snapshots")));
  EXPECT_EQ(RunForErrno(Projects(first_).CreateSnapshot(root_, GetId("d"), {"a"})), EEXIST);
  MovePath("d/.snapshots", "d/renamed");
  EXPECT_EQ(ReadSnapshotTree("d/.snapshots"), Tree());
  EXPECT_THAT(Run(first_.ListDirectory(root_, GetId("d"))).value()->entries, testing::SizeIs(1));
}

TEST_P(SnapshotTreeTest, NestedProjectIsAnErrorAndNotEmpty) {
  MakeProjects({"p", "p/nested"});
  WriteFile("p/nested/file", "data");
  TakeSnapshot("p", "old");
  ASSERT_OK(Run(Projects(first_).DeleteProject(root_, GetId("p/nested"))));
  TakeSnapshot("p", "new");
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/old"), (Tree{{"nested/", Error{EXDEV}.ToString()}}));
  EXPECT_TRUE(HasErrorCode(LookUpPath(first_, "p/.snapshots/old/nested/file"), EXDEV));
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/new"),
            (Tree{{"nested/", "directory"}, {"nested/file", "data"}}));
}

TEST_P(SnapshotTreeTest, DeletedSnapshotNeverShowsALaterValue) {
  MakeProjects({"p"});
  WriteFile("p/file", "old");
  TakeSnapshot("p", "old");
  const InodeId directory = LookUpPath(second_, "p/.snapshots/old").value().id;
  ASSERT_EQ(DeleteSnapshot("p", "old"), 0);
  WriteFile("p/added", "new");
  EXPECT_EQ(RunForErrno(second_.Lookup(root_, {directory, "added"})), ESTALE);
  EXPECT_TRUE(HasErrorCode(LookUpPath(second_, "p/.snapshots/old"), ENOENT));
}

}  // namespace
}  // namespace diskbound
