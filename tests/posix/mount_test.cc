#include <sys/file.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>

#include "base/process_status.h"
#include "posix/helper_process_id.h"
#include "posix/posix_fixture.h"
#include "support/program_paths.h"
#include "testing/local_cluster/fuse_mount.h"

namespace diskbound {
namespace {

using testing::HasSubstr;

// Adds a third mount point that the test mounts by itself.
class MountTest : public ShortLeaseFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ShortLeaseFixture::SetUp());
    MakeDirectory(GetExtraMountPoint());
  }
  void TearDown() override {
    EXPECT_THAT(DetachMount(GetExtraMountPoint()), Succeeds());
    ShortLeaseFixture::TearDown();
  }

  [[nodiscard]] std::string GetExtraMountPoint() const { return GetDirectory() / "extra"; }

  Process MountInForeground(const std::string& options = "rw",
                            const std::string& node_name = "extra") {
    Result<Process> process = Process::Spawn(
        {.arguments = {kDiskboundPath, "mount", GetCluster().GetDevice(), GetExtraMountPoint(),
                       "--node-name", node_name, "--foreground", "-o", options},
         .error_path = GetDirectory() / "log" / "extra.log"});
    CHECK(process.has_value());
    EXPECT_TRUE(
        WaitUntil([&] { return IsMounted(GetExtraMountPoint()) || !process->IsRunning(); }));
    return std::move(*process);
  }

  void ExpectCleanExit(Process& process) {
    EXPECT_TRUE(process.WaitForExit(std::chrono::minutes(1)));
    EXPECT_EQ(process.GetExitCode(), 0);
    EXPECT_FALSE(IsMounted(GetExtraMountPoint()));
  }
};

TEST_F(MountTest, BackgroundMountIsReadyWhenTheCommandReturns) {
  WriteFile(GetPath(0, "file"), "contents");
  ASSERT_THAT(RunDiskbound({"mount", GetCluster().GetDevice(), GetExtraMountPoint()}),
              ExitsWith(0));
  EXPECT_EQ(ReadFile(GetExtraMountPoint() + "/file"), "contents");
  EXPECT_THAT(DetachMount(GetExtraMountPoint()), Succeeds());

  // The name is free again, although the first process may still be leaving.
  Result<Process> process =
      Process::Spawn({.arguments = {kDiskboundPath, "mount", GetCluster().GetDevice(),
                                    GetExtraMountPoint(), "--foreground"}});
  ASSERT_THAT(process, Succeeds());
  EXPECT_TRUE(WaitUntil([&] { return IsMounted(GetExtraMountPoint()) || !process->IsRunning(); }));
  EXPECT_THAT(DetachMount(GetExtraMountPoint()), Succeeds());
  ExpectCleanExit(*process);
}

class SimultaneousMountTest : public BothFencingModesFixture {
 protected:
  Process StartMount(const std::string& mount_point, const std::string& node_name) {
    MakeDirectory(mount_point);
    return Process::Spawn({.arguments = {kDiskboundPath, "mount", GetCluster().GetDevice(),
                                         mount_point, "--node-name", node_name, "--foreground"},
                           .error_path = mount_point + ".log"})
        .value();
  }
};

TEST_P(SimultaneousMountTest, OneOfTwoMountsOfANameSucceeds) {
  const std::string name = "duplicate";
  const std::array<std::string, 2> paths = {GetDirectory() / (name + "a"),
                                            GetDirectory() / (name + "b")};
  std::array processes = {StartMount(paths[0], name), StartMount(paths[1], name)};
  const auto has_result = [&](size_t index) {
    return IsMounted(paths[index]) || !processes[index].IsRunning();
  };
  EXPECT_TRUE(WaitUntil([&] { return has_result(0) && has_result(1); }));
  const size_t winner = IsMounted(paths[0]) ? 0 : 1;
  EXPECT_THAT(ReadFile(paths[1 - winner] + ".log"), HasSubstr("is in use"));
  WriteFile(paths[winner] + "/" + name, "contents");
  EXPECT_EQ(ReadFile(GetPath(0, name)), "contents");
  for (size_t index = 0; index < paths.size(); ++index) {
    EXPECT_THAT(DetachMount(paths[index]), Succeeds());
    EXPECT_TRUE(processes[index].WaitForExit(std::chrono::minutes(1)));
    EXPECT_EQ(processes[index].GetExitCode() == 0, index == winner);
  }
}

INSTANTIATE_TEST_SUITE_P(Reservations, SimultaneousMountTest, testing::Bool());

TEST_F(MountTest, CommandsWaitForNodeThatIsLeaving) {
  ASSERT_THAT(GetCluster().StopNodes(), Succeeds());
  const std::string& device = GetCluster().GetDevice();
  const std::vector<std::string> mount = {"mount", device, GetExtraMountPoint(), "--node-name",
                                          "extra"};
  for (const std::vector<std::string>& command :
       {{"fsck", device}, {"fsck", device, "--repair"}, {"mkfs", device, "--force"}, mount}) {
    Process process = MountInForeground();
    WriteFile(GetExtraMountPoint() + "/file", "contents");
    // The node begins to leave only after the command has found its slot live.
    process.SendSignal(SIGSTOP);
    const std::jthread unmounter(
        [&] { EXPECT_THAT(DetachMount(GetExtraMountPoint()), Succeeds()); });
    EXPECT_TRUE(WaitUntil([&] { return !IsMounted(GetExtraMountPoint()); }));
    const std::jthread resumer([&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(500));
      process.SendSignal(SIGCONT);
    });
    EXPECT_THAT(RunDiskbound(command), ExitsWith(0)) << command[0];
    EXPECT_TRUE(process.WaitForExit(std::chrono::minutes(1)));
    EXPECT_EQ(process.GetExitCode(), 0) << command[0];
  }
  EXPECT_THAT(DetachMount(GetExtraMountPoint()), Succeeds());
}

TEST_F(MountTest, EvictAndReleasePrintTheirResult) {
  const std::string& device = GetCluster().GetDevice();
  ASSERT_THAT(GetCluster().Kill(ClusterMember::ForNode(1)), Succeeds());
  ASSERT_THAT(GetCluster().Kill(ClusterMember::ForNode(0)), Succeeds());
  EXPECT_THAT(RunDiskbound({"evict", device, "node-0"}).standard_output,
              testing::MatchesRegex("slot . of node \"node-0\" .* in quarantine\n"));
  EXPECT_THAT(
      RunDiskbound({"release-quarantine", device, "node-0", "--host-was-reset", "--slot", "9"})
          .standard_error,
      HasSubstr("no quarantined slot 9"));
  EXPECT_THAT(
      RunDiskbound({"release-quarantine", device, "node-0", "--host-was-reset"}).standard_output,
      HasSubstr("is free"));
}

TEST_F(MountTest, BackgroundMountReportsErrors) {
  const std::string& device = GetCluster().GetDevice();
  const std::string mount_point = GetExtraMountPoint();
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases = {
      {{"mount", device, mount_point + "/missing"}, "No such file or directory"},
      {{"mount", device, GetDirectory() / "device"}, "Not a directory"},
      {{"mount", device, mount_point, "-o", "ro,writeback_cache"}, "unknown mount option"},
      {{"mount", device, mount_point, "--node-name", std::string(65, 'n')}, "65 bytes"},
      {{"mount", device, mount_point, "-o", "node_name=node-0"}, "node-0"}};
  for (const auto& [arguments, expected_message] : cases) {
    const CommandOutput output = RunDiskbound(arguments);
    EXPECT_THAT(output, ExitsWith(1));
    EXPECT_THAT(output.standard_error, HasSubstr(expected_message));
    EXPECT_FALSE(IsMounted(mount_point));
  }
  WriteFile(GetPath(0, "file"), "node 0 is unaffected");
}

TEST_F(MountTest, InvalidIoTimeoutIsRefused) {
  for (const std::string value : {"", "long", "0", "99ms", "-1s", "8761h", "inf", "5s5"}) {
    const CommandOutput output = RunDiskbound(
        {"mount", GetCluster().GetDevice(), GetExtraMountPoint(), "-o", "io_timeout=" + value});
    EXPECT_THAT(output, ExitsWith(1));
    EXPECT_THAT(output.standard_error, HasSubstr("invalid io_timeout '" + value + "'"));
    EXPECT_FALSE(IsMounted(GetExtraMountPoint()));
  }
}

TEST_F(MountTest, DefaultMountOutlastsAnOutageThatExceedsIoTimeout) {
  WriteFile(GetPath(0, "file"), "contents");
  Process process = MountInForeground();
  ASSERT_THAT(GetCluster().Pause(ClusterMember::ForDiskServer()), Succeeds());
  auto contents = std::async([&] { return ReadFile(GetExtraMountPoint() + "/file"); });
  EXPECT_EQ(File(GetPath(0, "file"), O_RDONLY).GetOpenError(), ETIMEDOUT);
  EXPECT_EQ(contents.wait_for(std::chrono::seconds(1)), std::future_status::timeout);
  ASSERT_THAT(GetCluster().Resume(ClusterMember::ForDiskServer()), Succeeds());
  EXPECT_EQ(contents.get(), "contents");
  process.SendSignal(SIGTERM);
  ExpectCleanExit(process);
}

TEST_F(MountTest, SigtermAfterALazyUnmountKeepsALaterMount) {
  Process detached_process = MountInForeground();
  const File file(GetExtraMountPoint() + "/file", O_WRONLY | O_CREAT);
  file.Write(0, "contents");
  ASSERT_THAT(DetachMount(GetExtraMountPoint()), Succeeds());
  Process later_process = MountInForeground("rw", "later");
  detached_process.SendSignal(SIGTERM);
  EXPECT_TRUE(detached_process.WaitForExit(std::chrono::minutes(1)));
  EXPECT_EQ(detached_process.GetExitCode(), 0);
  EXPECT_EQ(ReadFile(GetExtraMountPoint() + "/file"), "contents");
  later_process.SendSignal(SIGTERM);
  ExpectCleanExit(later_process);
}

TEST_F(MountTest, HelperProcessStartsBeforeTheDeviceIsUsed) {
  ASSERT_THAT(GetCluster().Pause(ClusterMember::ForDiskServer()), Succeeds());
  Result<Process> process =
      Process::Spawn({.arguments = {kDiskboundPath, "mount", GetCluster().GetDevice(),
                                    GetExtraMountPoint(), "--foreground"},
                      .error_path = GetDirectory() / "log" / "extra.log"});
  ASSERT_THAT(process, Succeeds());
  EXPECT_TRUE(WaitUntil([&] { return FindHelperProcessId(process->GetPid()) != 0; }));
  process->SendSignal(SIGKILL);
  EXPECT_TRUE(process->WaitForExit(std::chrono::minutes(1)));
  ASSERT_THAT(GetCluster().Resume(ClusterMember::ForDiskServer()), Succeeds());
}

// Without the helper, the node could not keep the kernel's pages coherent.
TEST_F(MountTest, NodeWhoseHelperProcessEndsCommitsUnlocksAndUnmounts) {
  Process process = MountInForeground();
  const File file(GetExtraMountPoint() + "/file", O_RDWR | O_CREAT);
  EXPECT_EQ(GetErrno(flock(file.Get(), LOCK_EX)), 0);
  file.Write(0, "contents");
  const pid_t helper_id = FindHelperProcessId(process.GetPid());
  ASSERT_GT(helper_id, 1);
  ASSERT_EQ(GetErrno(kill(helper_id, SIGKILL)), 0);
  EXPECT_TRUE(process.WaitForExit(std::chrono::minutes(1)));
  EXPECT_EQ(process.GetExitCode(), 1);
  EXPECT_FALSE(IsMounted(GetExtraMountPoint()));
  EXPECT_EQ(GetErrno(flock(File(GetPath(0, "file"), O_RDONLY).Get(), LOCK_EX | LOCK_NB)), 0);
  EXPECT_EQ(ReadFile(GetPath(0, "file")), "contents");
}

TEST_F(MountTest, KernelLimitsReadsToTheNodesBufferSize) {
  const Result<CommandOutput> output =
      RunCommand({"findmnt", "--noheadings", "--output=OPTIONS", GetMountPoint(0)});
  ASSERT_THAT(output, Succeeds());
  EXPECT_THAT(output->standard_output, HasSubstr("max_read=1048576"));
}

TEST_F(MountTest, ReadOnlyMountRefusesChanges) {
  Process process = MountInForeground("defaults,ro,_netdev");
  WriteFile(GetPath(0, "file"), "contents");
  const std::string path = GetExtraMountPoint() + "/file";
  EXPECT_EQ(ReadFile(path), "contents");
  EXPECT_EQ(File(path, O_WRONLY).GetOpenError(), EROFS);
  EXPECT_EQ(GetErrno(unlink(path.c_str())), EROFS);
  EXPECT_THAT(DetachMount(GetExtraMountPoint()), Succeeds());
  ExpectCleanExit(process);
}

TEST_F(MountTest, SigtermCommitsEveryAcknowledgedWrite) {
  Process process = MountInForeground();
  const File file(GetExtraMountPoint() + "/file", O_WRONLY | O_CREAT);
  const std::string record = GenerateData(1000, 1);
  std::string expected;
  while (write(file.Get(), record.data(), record.size()) == std::ssize(record)) {
    expected += record;
    if (expected.size() == 100 * record.size()) {
      process.SendSignal(SIGTERM);
    }
  }
  ExpectCleanExit(process);
  EXPECT_GE(expected.size(), 100 * record.size());
  EXPECT_TRUE(ReadFile(GetPath(0, "file")) == expected);
}

TEST_F(MountTest, SigtermEndsLockWaitsAndReleasesLocks) {
  Process process = MountInForeground();
  const File holder(GetExtraMountPoint() + "/file", O_WRONLY | O_CREAT);
  const File waiter(GetExtraMountPoint() + "/file", O_WRONLY);
  EXPECT_EQ(GetErrno(flock(holder.Get(), LOCK_EX)), 0);
  auto result = std::async([&] { return GetErrno(flock(waiter.Get(), LOCK_EX)); });
  EXPECT_EQ(result.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
  process.SendSignal(SIGTERM);
  EXPECT_THAT(result.get(), testing::AnyOf(ENOLCK, ENOTCONN, ECONNABORTED));
  ExpectCleanExit(process);
  EXPECT_EQ(GetErrno(flock(File(GetPath(0, "file"), O_RDONLY).Get(), LOCK_EX | LOCK_NB)), 0);
}

struct KilledProcesses {
  std::string name;
  bool has_node = false;
  bool has_helper = false;
  bool has_watchdog = false;
};

void PrintTo(const KilledProcesses& processes, std::ostream* stream) { *stream << processes.name; }

// Under the strict limit, Linux 6.12 at once writes back the dirty pages of a new mount. It sends
// copies, for which an invalidation does not wait. Has no effect if /sys is not writable.
void DisableStrictDirtyLimit(const std::string& mount_point) {
  const dev_t device = GetStat(mount_point).st_dev;
  std::ofstream(fmt::format("/sys/class/bdi/{}:{}{}/strict_limit", major(device), minor(device),
                            major(device) != 0 ? "-fuseblk" : ""))
      << 0;
}

class KillDuringDropTest : public MountTest, public testing::WithParamInterface<KilledProcesses> {};

TEST_P(KillDuringDropTest, AllProcessesExit) {
  if (!HasSharedMappings()) {
    GTEST_SKIP() << "the kernel refuses MAP_SHARED with direct I/O";
  }
  // The kernel writes the pages back one at a time, so most requests follow the kill.
  constexpr size_t kSize = 1 << 20;
  WriteFile(GetPath(0, "file"), std::string(kSize, 'a'));
  Process process = MountInForeground();
  DisableStrictDirtyLimit(GetExtraMountPoint());
  const File file(GetExtraMountPoint() + "/file", O_RDWR);
  void* mapping = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.Get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  std::memset(mapping, 'b', kSize);
  const pid_t helper_id = FindHelperProcessId(process.GetPid());
  ASSERT_GT(helper_id, 1);
  const std::string helper_directory = fmt::format("/proc/{}", helper_id);
  // By thread name, since ThreadSanitizer adds threads of its own.
  const auto has_running_call = [&] {
    return std::ranges::any_of(std::filesystem::directory_iterator(helper_directory + "/task"),
                               [](const auto& thread) {
                                 std::string name;
                                 std::ifstream(thread.path() / "comm") >> name;
                                 return name == "diskbound-call";
                               });
  };
  EXPECT_TRUE(WaitUntil([&] {
    return ReadFile(GetDirectory() / "log" / "extra.log").find("] mounted") != std::string::npos &&
           !has_running_call();
  }));
  kill(helper_id, SIGSTOP);
  auto result = std::async(std::launch::async, [&] {
    return Rename(GetExtraMountPoint() + "/file", GetExtraMountPoint() + "/renamed");
  });
  // The two processes run in turn, until the helper's call waits for the stopped node.
  EXPECT_TRUE(WaitUntil([&] {
    for (const auto& [stopped_id, running_id] :
         {std::pair(helper_id, process.GetPid()), std::pair(process.GetPid(), helper_id)}) {
      kill(stopped_id, SIGSTOP);
      kill(running_id, SIGCONT);
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
    }
    return has_running_call();
  }));
  const pid_t watchdog_id = FindHelperProcessId(helper_id);
  CHECK(watchdog_id > 1);
  // Otherwise the helper could replace the watchdog between the two kills.
  kill(helper_id, SIGSTOP);
  const std::array processes = {std::pair(watchdog_id, GetParam().has_watchdog),
                                std::pair(helper_id, GetParam().has_helper),
                                std::pair(process.GetPid(), GetParam().has_node)};
  for (const auto& [process_id, is_killed] : processes) {
    kill(process_id, is_killed ? SIGKILL : SIGCONT);
  }
  EXPECT_TRUE(process.WaitForExit(std::chrono::minutes(1)));
  for (const pid_t process_id : {helper_id, watchdog_id}) {
    EXPECT_TRUE(WaitUntil([&] {
      const auto status = ReadProcessStatus(fmt::format("/proc/{}", process_id));
      return !status || (status->state == 'Z' && status->thread_count == 1);
    }));
  }
  // Ends the wait of rename if the processes have not exited.
  umount2(GetExtraMountPoint().c_str(), MNT_FORCE);
  EXPECT_THAT(result.get(), testing::AnyOf(ENOTCONN, ECONNABORTED));
  munmap(mapping, kSize);
}

INSTANTIATE_TEST_SUITE_P(
    Processes, KillDuringDropTest,
    testing::Values(KilledProcesses{.name = "Node", .has_node = true},
                    KilledProcesses{.name = "Helper", .has_helper = true},
                    KilledProcesses{.name = "NodeAndHelper", .has_node = true, .has_helper = true},
                    KilledProcesses{
                        .name = "HelperAndWatchdog", .has_helper = true, .has_watchdog = true}),
    testing::PrintToStringParamName());

TEST_F(MountTest, UnreachableLunFailsRequestsAndThenRecovers) {
  WriteFile(GetPath(0, "file"), "contents");
  const File file(GetPath(0, "file"), O_RDWR);
  file.Write(0, "C");
  ASSERT_THAT(GetCluster().Pause(ClusterMember::ForDiskServer()), Succeeds());
  // The change cannot be withdrawn once it has been sent, so only the request timeout ends it.
  EXPECT_THAT(GetErrno(fchmod(file.Get(), 0600)), testing::AnyOf(EIO, ETIMEDOUT));
  ASSERT_THAT(GetCluster().Resume(ClusterMember::ForDiskServer()), Succeeds());
  EXPECT_EQ(ReadFile(GetPath(1, "file")), "Contents");
}

}  // namespace
}  // namespace diskbound
