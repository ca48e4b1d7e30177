#include <gtest/gtest-spi.h>

#include "node/api/backups.h"
#include "support/repair_fixture.h"

namespace diskbound {
namespace {

class ChangeHintsTest : public RepairFixture {
 protected:
  // "DIRECTORY:NAME" for each hint, or "incomplete".
  using Hints = std::set<std::string>;

  void SetUp() override {
    RepairFixture::SetUp();
    MakeProjects({"p", "q"});
    MakeDirectories({"p/a", "p/a/b", "p/c"});
    for (const char* path : {"p", "p/a", "p/a/b", "p/c"}) {
      directory_paths_[GetId(path)] = path;
    }
  }

  void WriteFiles(const std::string& directory, int count) {
    for (int index = 0; index < count; ++index) {
      WriteFile(fmt::format("{}/{}", directory, index), "old");
    }
  }

  backup_protocol::ChangeRequest MakeRequest() {
    const auto list = Run(Projects(second_).ListProjects(root_, GetId("p"), {true})).value();
    const auto& snapshots = list.projects.at(0).snapshots;
    const auto get_id = [&](const std::string& name) {
      return std::ranges::find(snapshots, name, &project_protocol::SnapshotInfo::name)->id;
    };
    return {get_id("old"), get_id("new")};
  }

  [[nodiscard]] Hints FormatHints(const Result<backup_protocol::ChangeHints>& result) const {
    if (!result || !result->failure.empty()) {
      return {result ? "incomplete" : result.error().ToString()};
    }
    Hints hints;
    for (const auto& [directory, name] : result->hints) {
      hints.insert(directory_paths_.at(directory) + ":" + name);
    }
    return hints;
  }

  Hints ListHints(const Credentials& caller = {}) {
    return FormatHints(Run(Backups(second_).ListChangeHints(caller, GetId("p"), MakeRequest())));
  }

  // Leaves `first_` with the write lock of `path`.
  void LockFile(const std::string& path) {
    const FileHandle handle = Run(first_.Open(root_, GetId(path), O_WRONLY)).value();
    CHECK(Run(Append(first_, handle, "lost")));
  }
  void TakeOverFirst() {
    StallFirst();
    world_.RunFor(3 * kLeasePeriod);
    Heal();
  }

  std::map<InodeId, std::string> directory_paths_;
};
INSTANTIATE_TEST_SUITE_P(Fencing, ChangeHintsTest, testing::Values(false), GetFencingModeName);

TEST_P(ChangeHintsTest, NameTheChangesWhereverTheirCopiesAre) {
  WriteFiles("p/a/b", 100);
  WriteFiles("p/c", 3);
  WriteFiles("q", 3);
  TakeSnapshot("p", "old");
  WriteFile("p/a/b/7", "new");
  TakeSnapshot("q", "other");
  WriteFile("q/1", "new");
  RemoveFile("p/a/b/8");
  TakeSnapshot("p", "between");
  MovePath("p/a/b/9", "p/a/b/moved");
  TakeSnapshot("p", "new");
  WriteFile("p/c/1", "later");
  const Hints expected = {"p:a", "p/a:b", "p/a/b:7", "p/a/b:8", "p/a/b:9", "p/a/b:moved"};
  // They move from the allocation log through the queue to the lists.
  for (int step = 0; step < 30; ++step) {
    ASSERT_EQ(ListHints(), expected) << step;
    world_.RunFor(kLeasePeriod / 5);
  }
  EXPECT_EQ(ListHints({.uid = 1}), Hints({"p:", "p/a:", "p/a/b:"}));
}

TEST_P(ChangeHintsTest, SurviveTheDeletionOfASnapshotInBetween) {
  WriteFiles("p/c", 1);
  TakeSnapshot("p", "old");
  TakeSnapshot("p", "between");
  WriteFile("p/c/0", "new");
  TakeSnapshot("p", "new");
  WaitForReclamation();
  ASSERT_EQ(DeleteSnapshot("p", "between"), 0);
  EXPECT_EQ(ListHints(), Hints({"p:c", "p/c:0"}));
}

TEST_P(ChangeHintsTest, IncludeTheNamesOfSplitAndMergedLeaves) {
  WriteFiles("p/a", 60);
  WriteFiles("p/c", 2);
  TakeSnapshot("p", "old");
  Hints expected = {"p:a", "p:c", "p/a:"};
  for (int index = 0; index < 60; ++index) {
    RemoveFile(fmt::format("p/a/{}", index));
    WriteFile(fmt::format("p/c/new{}", index), "");
    expected.insert(fmt::format("p/c:new{}", index));
  }
  ASSERT_OK(Run(first_.RemoveDirectory(root_, GetEntry("p/a/b"))));
  WaitForReclamation();
  TakeSnapshot("p", "new");
  Hints hints = ListHints();
  hints.erase("p/a/b:");
  EXPECT_EQ(hints, expected);
}

TEST_P(ChangeHintsTest, IncludeAGroupOfFilesInMoreLeavesThanATransactionCanCopy) {
  WriteFiles("p/c", 400);
  TakeSnapshot("p", "old");
  Hints expected = {"p:c"};
  std::vector<NewFile> files;
  for (int index = 0; index < 128; ++index) {
    files.push_back(
        {.path = fmt::format("new{}", index), .attributes = AttributeChanges{.uid = 1}});
    expected.insert("p/c:" + files.back().path);
  }
  for (const Result<Attributes>& outcome :
       Run(first_.Publish(root_, GetId("p/c"), files, nullptr))) {
    ASSERT_OK(outcome);
  }
  TakeSnapshot("p", "new");
  EXPECT_EQ(ListHints(), expected);
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/old/c").size(), 400);
  CheckVolume();
}

TEST_P(ChangeHintsTest, AreIncompleteOnlyIfAFileWithSeveralLinksHasChanged) {
  WriteFiles("p/c", 1);
  ASSERT_OK(Run(first_.Link(root_, GetId("p/c/0"), GetEntry("p/a/link"))));
  TakeSnapshot("p", "old");
  MovePath("p/c/0", "p/c/1");
  TakeSnapshot("p", "new");
  EXPECT_EQ(ListHints(), Hints({"p:c", "p/c:0", "p/c:1"}));
  ASSERT_EQ(DeleteSnapshot("p", "new"), 0);
  WriteFile("p/c/1", "new");
  TakeSnapshot("p", "new");
  EXPECT_EQ(ListHints(), Hints({"incomplete"}));
}

// Bug 2903.
TEST_P(ChangeHintsTest, OpenBugAreIncompleteAfterAChangeInADirectoryFromAnotherProject) {
  MakeDirectories({"q/moved"});
  TakeSnapshot("p", "old");
  // Only a snapshot of `q` retains the directory's version from the epoch of "old".
  TakeSnapshot("q", "temporary");
  ASSERT_OK(Run(first_.SetAttributes(root_, GetId("q/moved"), {.mode = 0700})));
  ASSERT_EQ(DeleteSnapshot("q", "temporary"), 0);
  EraseFreeBlocks();
  MovePath("q/moved", "p/moved");
  WriteFile("p/moved/file", "new");
  TakeSnapshot("p", "new");
  const std::string failure =
      Run(Backups(second_).ListChangeHints(root_, GetId("p"), MakeRequest())).value().failure;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure, ""), "has no copy for epoch");
}

// Bug 2615. The takeover marks the file without a commit.
TEST_P(ChangeHintsTest, NameAFileThatADeadNodeHasLockedAfterTheCut) {
  WriteFiles("p/c", 2);
  TakeSnapshot("p", "old");
  WriteFiles("q", 1);
  world_.RunFor(kLeasePeriod);
  LockFile("p/c/0");
  TakeOverFirst();
  TakeSnapshot("p", "new");
  EXPECT_EQ(ListHints(), Hints({"p:c", "p/c:0"}));
}

TEST_P(ChangeHintsTest, AreIncompleteIfADeadNodeHasKeptALockAcrossTheCut) {
  WriteFiles("p/c", 1);
  LockFile("p/c/0");
  TakeSnapshot("p", "old");
  WriteFiles("q", 1);
  // The node heartbeats and copies its journal, but does not commit the write yet.
  world_.RunFor(kLeasePeriod / 10 - std::chrono::milliseconds(200));
  TakeOverFirst();
  TakeSnapshot("p", "new");
  EXPECT_EQ(ListHints(), Hints({"incomplete"}));
}

TEST_P(ChangeHintsTest, StayCompleteAfterTheTakeoverOfAnIdleNode) {
  TakeSnapshot("p", "first");
  WriteFiles("p/c", 1);
  TakeSnapshot("p", "old");
  world_.RunFor(2 * kLeasePeriod);
  TakeOverFirst();
  TakeSnapshot("p", "new");
  EXPECT_EQ(ListHints(), Hints());
}

TEST_P(ChangeHintsTest, FetchReturnsOnlyWhatTheCallerMayRead) {
  using backup_protocol::FetchDetail;
  WriteFile("p/c/public", "public");
  WriteFile("p/c/private", "private");
  ASSERT_OK(Run(first_.SetAttributes(root_, GetId("p/c/private"), {.mode = 0600})));
  ASSERT_OK(Run(first_.SetAttributes(root_, GetId("p/a"), {.mode = 0744})));
  TakeSnapshot("p", "old");
  const auto fetch = [&](uint32_t uid, const std::string& path) {
    return Run(Backups(second_).FetchFiles({.uid = uid, .gid = uid}, LookUpPath(second_, path)->id,
                                           {FetchDetail::kData, {"private", "missing", "public"}}));
  };
  const auto get_data = [](const auto& fetched) {
    return std::string(fetched.value().data.begin(), fetched.value().data.end());
  };
  EXPECT_EQ(get_data(fetch(0, "p/.snapshots/old/c")), "privatepublic");
  EXPECT_EQ(get_data(fetch(1, "p/.snapshots/old/c")), "public");
  EXPECT_TRUE(HasErrorCode(fetch(1, "p/.snapshots/old/a"), EACCES));
  EXPECT_TRUE(HasErrorCode(fetch(0, "p/.snapshots"), EINVAL));
  EXPECT_TRUE(HasErrorCode(fetch(0, "p/c"), EINVAL));
}

}  // namespace
}  // namespace diskbound
