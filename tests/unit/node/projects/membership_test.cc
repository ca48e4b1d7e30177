// What snapshots keep of files that change their project.
#include "support/project_fixture.h"

namespace diskbound {
namespace {

class ProjectMembershipTest : public ProjectFixture {
 protected:
  void SetUp() override {
    ProjectFixture::SetUp();
    MakeProjects({"p", "other", "scratch"});
    MakeDirectories({"p/d", "p/d/e"});
    WriteFile("p/d/e/file", old_data_);
    TakeSnapshot("p", "s");
  }

  void ExpectSnapshotIsIntact() {
    WaitForReclamation();
    EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"),
              (Tree{{"d/", "directory"}, {"d/e/", "directory"}, {"d/e/file", old_data_}}));
    // Free blocks would still hold the data.
    EXPECT_GE(CheckVolume().orphan_block_count, kOldBlockCount);
  }
  // Also makes both nodes forget the ancestors that they know.
  void ChangeAfterCut(const std::string& path) {
    TakeSnapshot("other", fmt::format("cut-{}", ++cut_count_));
    WriteFile(path, "new");
    RemoveFile(path);
  }

  static constexpr size_t kOldBlockCount = 64;
  const std::string old_data_ = std::string(kOldBlockCount * kBlockSize, 'o');
  int cut_count_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Fencing, ProjectMembershipTest, testing::Values(false),
                         GetFencingModeName);

TEST_P(ProjectMembershipTest, UnlinkedFile) {
  RemoveFile("p/d/e/file");
  ASSERT_OK(Run(first_.RemoveDirectory(root_, GetEntry("p/d/e"))));
  ExpectSnapshotIsIntact();
}

TEST_P(ProjectMembershipTest, ReplacedFile) {
  WriteFile("scratch/new", "new");
  MovePath("scratch/new", "p/d/e/file");
  ExpectSnapshotIsIntact();
}

TEST_P(ProjectMembershipTest, MovedFile) {
  MovePath("p/d/e/file", "scratch/file");
  ChangeAfterCut("scratch/file");
  ExpectSnapshotIsIntact();
}

TEST_P(ProjectMembershipTest, MovedAncestor) {
  MovePath("p/d", "scratch/d");
  ChangeAfterCut("scratch/d/e/file");
  ExpectSnapshotIsIntact();
}

TEST_P(ProjectMembershipTest, FileThatLeavesAMovedAncestor) {
  MovePath("p/d", "scratch/d");
  TakeSnapshot("other", "cut");
  MovePath("scratch/d/e/file", "scratch/file");
  ChangeAfterCut("scratch/file");
  ExpectSnapshotIsIntact();
}

TEST_P(ProjectMembershipTest, FileThatPassesThroughTwoProjects) {
  MovePath("p/d/e/file", "other/file");
  TakeSnapshot("other", "s");
  MovePath("other/file", "scratch/file");
  ASSERT_EQ(DeleteSnapshot("other", "s"), 0);
  WriteFile("scratch/file", "new");
  ExpectSnapshotIsIntact();
}

TEST_P(ProjectMembershipTest, DirectoryThatBecomesAProject) {
  ASSERT_OK(Run(Projects(first_).CreateProject(root_, GetId("p/d"))));
  ChangeAfterCut("p/d/e/file");
  ExpectSnapshotIsIntact();
}

TEST_P(ProjectMembershipTest, FileWithALinkInAnotherProject) {
  ASSERT_OK(Run(first_.Link(root_, GetId("p/d/e/file"), GetEntry("scratch/link"))));
  RemoveFile("p/d/e/file");
  ChangeAfterCut("scratch/link");
  ExpectSnapshotIsIntact();
}

TEST_P(ProjectMembershipTest, FileThatIsLinkedFromAnotherProject) {
  WriteFile("scratch/file", "linked");
  ASSERT_OK(Run(first_.Link(root_, GetId("scratch/file"), GetEntry("other/link"))));
  TakeSnapshot("other", "s");
  WriteFile("scratch/file", "new");
  WaitForReclamation();
  EXPECT_EQ(ReadSnapshotTree("other/.snapshots/s"), (Tree{{"link", "linked"}}));
}

// The XOR of the three parents is a directory of one project.
TEST_P(ProjectMembershipTest, FileWithThreeLinks) {
  WriteFile("scratch/file", "linked");
  for (const char* path : {"other/first", "other/second"}) {
    ASSERT_OK(Run(first_.Link(root_, GetId("scratch/file"), GetEntry(path))));
  }
  TakeSnapshot("other", "s");
  WriteFile("scratch/file", "new");
  WaitForReclamation();
  EXPECT_EQ(ReadSnapshotTree("other/.snapshots/s"),
            (Tree{{"first", "linked"}, {"second", "linked"}}));
}

TEST_P(ProjectMembershipTest, NestedProjectWhoseRootChanges) {
  MakeProjects({"other/nested"});
  TakeSnapshot("other", "s");
  ASSERT_OK(Run(first_.SetAttributes(root_, GetId("other/nested"), {.mode = 0700})));
  EXPECT_EQ(LookUpPath(second_, "other/.snapshots/s/nested").value().mode, S_IFDIR | 0755);
}

TEST_P(ProjectMembershipTest, NestedProjectThatIsMovedAndRemoved) {
  MakeProjects({"other/nested"});
  TakeSnapshot("other", "s");
  MovePath("other/nested", "scratch/nested");
  ASSERT_OK(Run(Projects(first_).DeleteProject(root_, GetId("scratch/nested"))));
  ASSERT_OK(Run(first_.RemoveDirectory(root_, GetEntry("scratch/nested"))));
  WaitForReclamation();
  EXPECT_EQ(ReadSnapshotTree("other/.snapshots/s"), (Tree{{"nested/", Error{EXDEV}.ToString()}}));
}

TEST_P(ProjectMembershipTest, ProjectWithoutSnapshotsRetainsNothing) {
  const std::string data(100 * kBlockSize, 'x');
  WriteFile("scratch/temporary", data);
  ASSERT_OK(Run(first_.Link(root_, GetId("scratch/temporary"), GetEntry("p/link"))));
  RemoveFile("p/link");
  WriteFile("scratch/file", data);
  ASSERT_EQ(DeleteSnapshot("p", "s"), 0);
  TakeSnapshot("p", "later");
  WaitForReclamation();
  const auto count_blocks = [&] { return Run(first_.GetSpaceStatistics())->free_block_count; };
  const uint64_t free_block_count = count_blocks();
  RemoveFile("scratch/temporary");
  RemoveFile("scratch/file");
  WaitForReclamation();
  EXPECT_GE(count_blocks(), free_block_count + 200);
}

}  // namespace
}  // namespace diskbound
