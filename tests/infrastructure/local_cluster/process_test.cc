#include "testing/local_cluster/process.h"

#include <csignal>

#include "base/text_file.h"
#include "support/run_diskbound.h"
#include "support/temporary_directory.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

TEST(ProcessTest, RunCommandReturnsOutputAndExitCode) {
  const Result<CommandOutput> output = RunCommand({"sh", "-c", "echo a; echo b >&2; exit 3"});
  ASSERT_THAT(output, Succeeds());
  EXPECT_EQ(output->exit_code, 3);
  EXPECT_EQ(output->standard_output, "a\n");
  EXPECT_EQ(output->standard_error, "b\n");
}

TEST(ProcessTest, RunCommandReportsMissingProgramAndTimeout) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(HasErrorCode(RunCommand({directory.GetPath() / "missing"}), ENOENT));
  EXPECT_TRUE(HasErrorCode(RunCommand({"sleep", "600"}, 10ms), ETIMEDOUT));
}

TEST(ProcessTest, PidFileIdentifiesProcessUntilItExits) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "child.pid";
  Result<Process> child = Process::Spawn({.arguments = {"sleep", "600"}});
  ASSERT_THAT(child, Succeeds());
  ASSERT_THAT(child->SavePidFile(path), Succeeds());

  Result<Process> loaded = Process::LoadPidFile(path);
  ASSERT_THAT(loaded, Succeeds());
  EXPECT_TRUE(loaded->IsRunning());
  loaded->SendSignal(SIGKILL);
  ASSERT_TRUE(child->WaitForExit(60s));
  EXPECT_EQ(child->GetExitCode(), 128 + SIGKILL);
  EXPECT_TRUE(HasErrorCode(Process::LoadPidFile(path), ESRCH));
}

TEST(ProcessTest, PidFileRejectsRecycledPid) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "child.pid";
  // The start time has a resolution of 10 ms; the child's must differ from this process's.
  ASSERT_THAT(RunCommand({"sleep", "0.05"}), Succeeds());
  Result<Process> child = Process::Spawn({.arguments = {"true"}});
  ASSERT_THAT(child, Succeeds());
  ASSERT_THAT(child->SavePidFile(path), Succeeds());
  ASSERT_TRUE(child->WaitForExit(60s));

  ASSERT_THAT(WriteTextFile(path, std::to_string(getpid())), Succeeds());
  EXPECT_TRUE(HasErrorCode(Process::LoadPidFile(path), ESRCH));
}

}  // namespace
}  // namespace diskbound
