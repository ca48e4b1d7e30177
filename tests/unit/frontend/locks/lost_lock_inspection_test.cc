#include "frontend/locks/lost_lock_inspection.h"

#include <fcntl.h>
#include <grp.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include "support/temporary_directory.h"

namespace diskbound {
namespace {

TEST(LostLockInspectionTest, FindsTheHolderIfTheDeviceOfTheMountIsUnknown) {
  const TemporaryDirectory directory;
  const int descriptor = open((directory.GetPath() / "lock").c_str(), O_CREAT | O_RDWR, 0600);
  struct stat status{};
  ASSERT_EQ(fstat(descriptor, &status), 0);
  const LostLockInspection inspection = {
      .handles = {{status.st_ino, /*has_lost_lock=*/true, {getpid(), getpid()}}}};
  EXPECT_FALSE(inspection.FindLostLocks(getpid()).empty());
  close(descriptor);
  EXPECT_TRUE(inspection.FindLostLocks(getpid()).empty());
}

TEST(LostLockInspectionTest, ProcessThatHidepidProtectsIsAHolderOnlyAsTheCaller) {
  constexpr int kSetupFailure = 2;
  constexpr uid_t kUser = 65534;
  const pid_t other_process_id = getpid();
  const pid_t child_id = fork();
  if (child_id == 0) {
    if (unshare(CLONE_NEWNS) != 0 || mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0 ||
        mount("proc", "/proc", "proc", 0, "hidepid=1") != 0 || setgid(kUser) != 0 ||
        setgroups(0, nullptr) != 0 || setuid(kUser) != 0 || prctl(PR_SET_DUMPABLE, 1) != 0) {
      _exit(kSetupFailure);
    }
    const LostLockInspection inspection = {
        .handles = {{UINT64_MAX, /*has_lost_lock=*/true, {getpid(), getpid()}}}};
    const bool is_ancestor_holder = !inspection.FindLostLocks(getpid()).empty();
    const bool is_caller_holder = !inspection.FindLostLocks(other_process_id).empty();
    _exit(is_caller_holder && !is_ancestor_holder ? 0 : 1);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child_id, &status, 0), child_id);
  if (WEXITSTATUS(status) == kSetupFailure) {
    GTEST_SKIP() << "mounting /proc with hidepid=1 requires CAP_SYS_ADMIN";
  }
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace diskbound
