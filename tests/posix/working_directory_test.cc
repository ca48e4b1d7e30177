// getcwd(2) and ".." after another node has renamed a working directory or one of its ancestors.
#include <sched.h>

#include <latch>

#include "posix/posix_fixture.h"

namespace diskbound {
namespace {

class WorkingDirectoryTest : public PosixFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(PosixFixture::SetUp());
    for (const std::string name : {"queued", "running", "done"}) {
      MakeDirectory(GetPath(1, name));
      WriteFile(GetPath(1, name + "/state"), name);
    }
    MakeDirectory(GetPath(1, "queued/job"));
  }

  // Runs `action` in a thread that has `path` as its own working directory.
  static void RunInDirectory(const std::string& path, const std::function<void()>& action) {
    const std::jthread thread([&] {
      ASSERT_EQ(GetErrno(unshare(CLONE_FS)), 0);
      ASSERT_EQ(GetErrno(chdir(path.c_str())), 0);
      action();
      EXPECT_EQ(GetErrno(chdir("/")), 0);
    });
  }

  // Returns an empty string if getcwd fails.
  static std::string GetWorkingDirectory() {
    std::error_code error;
    return std::filesystem::current_path(error);
  }

  void RenameOnNode(size_t node_index, const std::string& source, const std::string& target,
                    unsigned flags = 0) const {
    EXPECT_EQ(Rename(GetPath(node_index, source), GetPath(node_index, target), flags), 0);
  }
};

TEST_F(WorkingDirectoryTest, PathFollowsRenamesOfTheDirectoryAndOfItsNewAncestors) {
  RunInDirectory(GetPath(0, "queued/job"), [&] {
    RenameOnNode(1, "queued/job", "queued/renamed");
    EXPECT_EQ(GetWorkingDirectory(), GetPath(0, "queued/renamed"));
    RenameOnNode(1, "queued", "waiting");
    EXPECT_EQ(GetWorkingDirectory(), GetPath(0, "waiting/renamed"));
    RenameOnNode(1, "waiting/renamed", "running/job");
    EXPECT_EQ(GetWorkingDirectory(), GetPath(0, "running/job"));
    EXPECT_EQ(ReadFile("../state"), "running");
    RenameOnNode(1, "done", "running", RENAME_EXCHANGE);
    EXPECT_EQ(GetWorkingDirectory(), GetPath(0, "done/job"));
  });
}

TEST_F(WorkingDirectoryTest, PathFollowsAnAncestorThatALocalRenameHasAdded) {
  RunInDirectory(GetPath(0, "queued/job"), [&] {
    RenameOnNode(0, "queued/job", "running/job");
    RenameOnNode(1, "running", "done/batch");
    EXPECT_TRUE(WaitUntil([&] { return GetWorkingDirectory() == GetPath(0, "done/batch/job"); }));
  });
}

TEST_F(WorkingDirectoryTest, ChangeToADescriptorOfAMovedDirectoryGivesItsNewPath) {
  const File directory(GetPath(0, "queued/job"), O_RDONLY | O_DIRECTORY);
  RenameOnNode(1, "queued/job", "running/job");
  RunInDirectory("/", [&] {
    ASSERT_EQ(GetErrno(fchdir(directory.Get())), 0);
    EXPECT_EQ(GetWorkingDirectory(), GetPath(0, "running/job"));
  });
}

TEST_F(WorkingDirectoryTest, PathFollowsARenameIfAnotherThreadEntersTheNewPathFirst) {
  RunInDirectory(GetPath(0, "queued/job"), [&] {
    std::string source = "queued/job";
    for (const std::string target : {"running/job", "done/job", "queued/retry", "running/retry"}) {
      std::latch renamed(1);
      const std::jthread other_thread(RunInDirectory, "/", [&] {
        while (chdir(GetPath(0, target).c_str()) != 0 && !HasFailure()) {
          EXPECT_EQ(errno, ENOENT);
        }
        renamed.wait();
        EXPECT_EQ(GetWorkingDirectory(), GetPath(0, target));
      });
      RenameOnNode(1, std::exchange(source, target), target);
      renamed.count_down();
      ASSERT_TRUE(WaitUntil([&] { return GetWorkingDirectory() == GetPath(0, target); }));
    }
  });
}

TEST_F(WorkingDirectoryTest, ParentOfAnOpenDirectoryFollowsRenames) {
  const File directory(GetPath(0, "queued/job"), O_RDONLY | O_DIRECTORY);
  const std::string state_path = fmt::format("/proc/self/fd/{}/../state", directory.Get());
  RenameOnNode(1, "queued/job", "running/job");
  ASSERT_TRUE(WaitUntil([&] { return ReadFile(state_path) == "running"; }));
  RenameOnNode(1, "running/job", "done/job");
  EXPECT_EQ(ReadFile(state_path), "done");
}

TEST_F(WorkingDirectoryTest, PathAndParentFollowTwoRenames) {
  RunInDirectory(GetPath(0, "queued/job"), [&] {
    RenameOnNode(1, "queued/job", "running/job");
    EXPECT_EQ(GetWorkingDirectory(), GetPath(0, "running/job"));
    RenameOnNode(1, "running/job", "done/job");
    EXPECT_EQ(GetWorkingDirectory(), GetPath(0, "done/job"));
    EXPECT_EQ(ReadFile("../state"), "done");
  });
}

TEST_F(WorkingDirectoryTest, NodesThatMoveEachOthersDirectoryDoNotDeadlock) {
  const std::array<std::string, 2> names = {"job", "other"};
  MakeDirectory(GetPath(0, "queued/other"));
  std::latch entered(2);
  RunOnBothNodes([&](size_t index) {
    RunInDirectory(GetPath(index, "queued/" + names[index]), [&] {
      entered.arrive_and_wait();
      RenameOnNode(index, "queued/" + names[1 - index], "running/" + names[1 - index]);
      EXPECT_TRUE(WaitUntil(
          [&] { return GetWorkingDirectory() == GetPath(index, "running/" + names[index]); }));
    });
  });
}

}  // namespace
}  // namespace diskbound
