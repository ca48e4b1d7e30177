#include "testing/local_cluster/local_cluster.h"

#include <fcntl.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "support/cluster_fixture.h"
#include "testing/cpu_affinity/cpu_affinity.h"
#include "testing/local_cluster/fuse_mount.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class LocalClusterTest : public ClusterFixture {
 protected:
  CommandOutput RunClusterCommand(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), "cluster");
    arguments.insert(arguments.end(), {"--directory", GetDirectory()});
    return RunDiskbound(arguments);
  }
};

TEST_F(LocalClusterTest, RestartsNodeAndDiskServerWithoutLosingData) {
  ASSERT_NO_FATAL_FAILURE(StartCluster({.node_count = 2, .lease_period = 10s}));
  EXPECT_EQ(ReadTextFile(GetDirectory() / "device").value(), GetCluster().GetDevice() + "\n");
  ASSERT_THAT(WriteTextFile(GetMountPoint(0) / "file", "text"), Succeeds());

  EXPECT_THAT(RunClusterCommand({"kill", "--node", "0"}), ExitsWith(0));
  EXPECT_TRUE(HasErrorCode(ReadTextFile(GetMountPoint(0) / "file"), ENOTCONN));
  EXPECT_THAT(RunClusterCommand({"restart", "--disk-server"}), ExitsWith(0));
  EXPECT_THAT(RunClusterCommand({"restart", "--node", "0"}), ExitsWith(0));
  EXPECT_EQ(ReadTextFile(GetMountPoint(0) / "file").value_or(""), "text");
  EXPECT_EQ(ReadTextFile(GetMountPoint(1) / "file").value_or(""), "text");
}

TEST_F(LocalClusterTest, KillReturnsOnceTheHelperHasExited) {
  ASSERT_NO_FATAL_FAILURE(StartCluster({.node_count = 1}));
  std::vector<Process> children =
      Process::LoadPidFile(GetDirectory() / "run/node-0.pid").value().OpenChildren();
  ASSERT_FALSE(children.empty());
  ASSERT_THAT(GetCluster().Kill(ClusterMember::ForNode(0)), Succeeds());
  for (Process& child : children) {
    EXPECT_FALSE(child.IsRunning());
  }
  EXPECT_TRUE(HasErrorCode(ReadTextFile(GetMountPoint(0) / "file"), ENOTCONN));
}

TEST_F(LocalClusterTest, StopsPausedAndKilledNodesAndReportsCrashedOne) {
  ASSERT_NO_FATAL_FAILURE(StartCluster({.node_count = 3}));
  ASSERT_THAT(GetCluster().Pause(ClusterMember::ForNode(0)), Succeeds());
  ASSERT_THAT(GetCluster().Kill(ClusterMember::ForNode(1)), Succeeds());
  Process crashed = Process::LoadPidFile(GetDirectory() / "run/node-2.pid").value();
  crashed.SendSignal(SIGKILL);
  ASSERT_TRUE(crashed.WaitForExit(60s));
  ASSERT_THAT(GetCluster().Pause(ClusterMember::ForDiskServer()), Succeeds());

  EXPECT_THAT(GetCluster().StopNodes().value(),
              ElementsAre(HasSubstr("node-2 had exited unexpectedly")));
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_FALSE(IsMounted(GetMountPoint(index))) << index;
  }
}

TEST_F(LocalClusterTest, PauseReturnsOnceTheProcessHasStopped) {
  ASSERT_NO_FATAL_FAILURE(StartCluster({.node_count = 1}));
  const Process server = Process::LoadPidFile(GetDirectory() / "run/disk-server.pid").value();
  for (int count = 0; count < 20; ++count) {
    EXPECT_FALSE(server.IsStopped());
    ASSERT_THAT(GetCluster().Pause(ClusterMember::ForDiskServer()), Succeeds());
    EXPECT_THAT(ReadTextFile(fmt::format("/proc/{}/status", server.GetPid())).value(),
                HasSubstr("T (stopped)"));
    ASSERT_THAT(GetCluster().Resume(ClusterMember::ForDiskServer()), Succeeds());
  }
}

TEST_F(LocalClusterTest, StartsProcessesWhileFileIsOpenOnPausedNode) {
  ASSERT_NO_FATAL_FAILURE(StartCluster({.node_count = 2}));
  const int file = open((GetMountPoint(0) / "file").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
  ASSERT_GE(file, 0);
  EXPECT_THAT(GetCluster().Pause(ClusterMember::ForNode(0)), Succeeds());
  EXPECT_THAT(GetCluster().Restart(ClusterMember::ForNode(1)), Succeeds());
  EXPECT_THAT(GetCluster().Resume(ClusterMember::ForNode(0)), Succeeds());
  EXPECT_EQ(close(file), 0);
}

TEST_F(LocalClusterTest, UpRefusesRunningClusterAndReusesStoppedVolume) {
  ASSERT_NO_FATAL_FAILURE(StartCluster({.node_count = 1}));
  ASSERT_THAT(WriteTextFile(GetMountPoint(0) / "file", "text"), Succeeds());
  EXPECT_THAT(RunClusterCommand({"up", "--nodes", "1"}).standard_error, HasSubstr("is up"));

  EXPECT_THAT(RunClusterCommand({"down", "--strict"}), ExitsWith(0));
  EXPECT_THAT(RunClusterCommand({"down", "--strict"}), ExitsWith(0));
  EXPECT_THAT(RunClusterCommand({"up", "--nodes", "1", "--slots", "7"}).standard_error,
              HasSubstr("another --lease-period or --slots"));
  ASSERT_NO_FATAL_FAILURE(StartCluster({.node_count = 2}));
  EXPECT_EQ(ReadTextFile(GetMountPoint(1) / "file").value_or(""), "text");
}

TEST_F(LocalClusterTest, PassesMountOptionsToStartedAndRestartedNodes) {
  ASSERT_THAT(RunClusterCommand({"up", "--nodes", "1", "--memory", "--lease-period", "4s", "-o",
                                 "ro", "-o", "io_timeout=90s"}),
              ExitsWith(0));
  const std::filesystem::path path = GetDirectory() / "mnt/0/file";
  EXPECT_TRUE(HasErrorCode(WriteTextFile(path, "text"), EROFS));
  EXPECT_THAT(RunClusterCommand({"restart", "--node", "0"}), ExitsWith(0));
  EXPECT_TRUE(HasErrorCode(WriteTextFile(path, "text"), EROFS));
  EXPECT_THAT(RunClusterCommand({"down", "--strict"}), ExitsWith(0));
}

TEST_F(LocalClusterTest, AffinityAssignsCpusToStartedAndRestartedNodes) {
  ASSERT_THAT(RunClusterCommand({"up", "--nodes", "2", "--memory", "--affinity"}), ExitsWith(0));
  EXPECT_THAT(RunClusterCommand({"restart", "--node", "1"}), ExitsWith(0));
  const std::vector<int> cpus = GetAllowedCpus();
  const LocalCluster cluster = LocalCluster::Open(GetDirectory()).value();
  for (size_t index = 0; index < 2; ++index) {
    const pid_t pid = cluster.OpenProcess(ClusterMember::ForNode(index)).value().GetPid();
    EXPECT_THAT(ReadTextFile(fmt::format("/proc/{}/status", pid)).value(),
                HasSubstr(fmt::format("Cpus_allowed_list:\t{}\n", cpus[index % cpus.size()])));
  }
  const CommandOutput output =
      RunDiskbound({"bench", "publish", "--cluster", GetDirectory(), "--count", "20", "--json"});
  EXPECT_THAT(RunClusterCommand({"down", "--strict"}), ExitsWith(0));
  ASSERT_THAT(output, ExitsWith(0));
  const nlohmann::json report = nlohmann::json::parse(output.standard_output);
  for (const char* name : {"nodes", "disk_server", "load_generator"}) {
    EXPECT_GT(report.at("phases").at("publish").at("cpu_us_per_operation").at(name), 0) << name;
  }
}

TEST_F(LocalClusterTest, RunsMkfsFromNodeBinary) {
  EXPECT_THAT(RunClusterCommand({"up", "--nodes", "1", "--memory", "--node-binary", "/bin/false"})
                  .standard_error,
              HasSubstr("mkfs failed"));
}

TEST_F(LocalClusterTest, RefusesRestartThatWouldEraseVolume) {
  ASSERT_NO_FATAL_FAILURE(StartCluster({.node_count = 1, .disk_server_arguments = {"--memory"}}));
  EXPECT_THAT(RunClusterCommand({"restart", "--disk-server"}).standard_error,
              HasSubstr("would erase the volume"));
  EXPECT_THAT(RunClusterCommand({"kill", "--node", "1"}).standard_error,
              HasSubstr("invalid node index 1"));
}

TEST_F(LocalClusterTest, FailedStartReportsCauseAndLeavesNoProcess) {
  EXPECT_THAT(RunClusterCommand({"up", "--nodes", "1", "--no-such-option"}).standard_error,
              HasSubstr("--no-such-option"));
  const CommandOutput output =
      RunClusterCommand({"up", "--nodes", "2", "--memory", "--mount-argument=--no-such-option"});
  EXPECT_THAT(output, ExitsWith(1));
  EXPECT_THAT(output.standard_error, HasSubstr("node-0 failed to start"));
  EXPECT_THAT(RunClusterCommand({"pause", "--disk-server"}).standard_error,
              HasSubstr("not running"));
}

}  // namespace
}  // namespace diskbound
