// A real mkfs is paused or killed while the disk server holds one of its writes.
#include <csignal>
#include <nlohmann/json.hpp>

#include "posix/posix_fixture.h"
#include "support/program_paths.h"

namespace diskbound {
namespace {

class InterruptedToolTest : public BothFencingModesFixture {};

TEST_P(InterruptedToolTest, HeldWriteOfMkfsNeverReachesTheNextVolume) {
  ASSERT_THAT(GetCluster().StopNodes(), Succeeds());
  const std::string& device = GetCluster().GetDevice();
  const std::vector<std::string> mkfs = {"mkfs", device, "--force", "--slots=4",
                                         "--lease-period=2s"};
  ASSERT_THAT(
      RunDiskbound({"fault", device, "--hold", "--kind=write", "--sectors=0-0", "--count=1"}),
      ExitsWith(0));
  Result<Process> process =
      Process::Spawn({.arguments = {kDiskboundPath, "mkfs", device, "--force"}});
  ASSERT_THAT(process, Succeeds());
  ASSERT_TRUE(WaitUntil([&] {
    return !nlohmann::json::parse(RunDiskbound({"fault", device, "--json"}).standard_output)["held"]
                .empty();
  }));
  process->SendSignal(SIGSTOP);
  if (!GetParam()) {
    EXPECT_THAT(RunDiskbound(mkfs).standard_error,
                testing::HasSubstr(fmt::format("mkfs (process {} on host", process->GetPid())));
    process->SendSignal(SIGKILL);
    ASSERT_TRUE(process->WaitForExit(std::chrono::minutes(1)));
  }
  EXPECT_THAT(RunDiskbound(mkfs), ExitsWith(0));
  EXPECT_THAT(RunDiskbound({"fault", device, "--release"}), ExitsWith(0));
  EXPECT_THAT(RunDiskbound({"fsck", device}), ExitsWith(0));
  process->SendSignal(SIGKILL);
  EXPECT_TRUE(process->WaitForExit(std::chrono::minutes(1)));
}

INSTANTIATE_TEST_SUITE_P(Reservations, InterruptedToolTest, testing::Bool());

}  // namespace
}  // namespace diskbound
