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

#include "base/text_file.h"
#include "support/temporary_directory.h"

namespace diskbound {
namespace {

constexpr int kSetupFailure = 2;

// Returns the exit code of a child that runs `function`.
int RunInChild(const std::function<int()>& function) {
  const pid_t child_id = fork();
  if (child_id == 0) {
    _exit(function());
  }
  int status = 0;
  return waitpid(child_id, &status, 0) == child_id && WIFEXITED(status) ? WEXITSTATUS(status) : 1;
}

// Likewise for a descendant with `depth` ancestors below this process.
int RunInDescendant(int depth, const std::function<int()>& function) {
  return RunInChild([&] { return depth == 0 ? function() : RunInDescendant(depth - 1, function); });
}

// Returns the number of this process's read calls, or 0 if the kernel does not count them.
uint64_t CountReadCalls() {
  constexpr std::string_view kPrefix = "syscr: ";
  const std::string text = ReadTextFile("/proc/self/io").value_or("");
  const size_t position = text.find(kPrefix);
  return position == std::string::npos ? 0 : std::stoull(text.substr(position + kPrefix.size()));
}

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

// Bug 3626. The PID namespace has only a chain of processes, the first of which is the holder.
TEST(LostLockInspectionTest, ScanTakesAFixedNumberOfReadsPerProcess) {
  constexpr int kProcessCount = 50;
  constexpr uint64_t kMaxReadsPerProcess = 20;
  const TemporaryDirectory directory;
  struct stat status{};
  const auto scan_processes = [&] {
    const LostLockInspection inspection = {
        .handles = {{status.st_ino, /*has_lost_lock=*/true, {.opener = 1, .locker = 1}}}};
    const uint64_t initial_count = CountReadCalls();
    const bool has_all_holders = inspection.FindHolders().size() == kProcessCount;
    const uint64_t read_count = CountReadCalls() - initial_count;
    return has_all_holders && read_count < kProcessCount * kMaxReadsPerProcess ? 0 : 1;
  };
  const auto run_holder = [&] {
    // Each inherited descriptor would cost two reads per process.
    close_range(0, ~0U, 0);
    const int descriptor = open((directory.GetPath() / "lock").c_str(), O_CREAT | O_RDWR, 0600);
    if (fstat(descriptor, &status) != 0 || mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0 ||
        mount("proc", "/proc", "proc", 0, nullptr) != 0) {
      return kSetupFailure;
    }
    return RunInDescendant(kProcessCount - 2, scan_processes);
  };
  const int exit_code = RunInChild([&] {
    return unshare(CLONE_NEWNS | CLONE_NEWPID) != 0 ? kSetupFailure : RunInChild(run_holder);
  });
  if (exit_code == kSetupFailure) {
    GTEST_SKIP() << "a PID namespace with its own /proc requires CAP_SYS_ADMIN";
  }
  EXPECT_EQ(exit_code, 0);
}

}  // namespace
}  // namespace diskbound
