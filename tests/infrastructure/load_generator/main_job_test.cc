// The lab's job at small scale, through real mounts, with crashes. The fixture ends with fsck.

#include "support/cluster_fixture.h"
#include "support/run_bench.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// The parameter is whether the LUN has persistent reservations.
class MainJobTest : public ClusterFixture, public testing::WithParamInterface<bool> {
 protected:
  void StartNodes(const std::vector<std::string>& mount_arguments = {}) {
    ClusterOptions options{.node_count = 4,
                           .profile = "flash",
                           .mount_arguments = mount_arguments,
                           .lease_period = 4s};
    if (GetParam()) {
      options.disk_server_arguments = {"--reservations"};
    }
    StartCluster(options);
  }

  // Runs the job with `arguments`, then checks that every node can still write.
  nlohmann::json RunJob(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(),
                     {"publish", "--cluster", GetDirectory(), "--rate=40", "--directories=15",
                      "--read-back=concurrent", "--ingest-rate=4M", "--scene-size=2M",
                      "--scene-retain=8M", "--scratch-rate=8"});
    nlohmann::json report = RunBench(arguments);
    RunBench({"hot-directory", "--cluster", GetDirectory(), "--count=40"});
    return report;
  }
};

TEST_P(MainJobTest, LosesNoTileAcrossKillPauseAndDiskServerRestart) {
  ASSERT_NO_FATAL_FAILURE(StartNodes());
  nlohmann::json report = RunJob({"--duration=14s", "--fault=kill-node@1s", "--fault=pause-node@2s",
                                  "--fault=kill-disk-server@11s"});
  nlohmann::json& tiles = report["phases"]["publish"]["tiles"];
  EXPECT_EQ(tiles["survivors"]["during_faults"].size(), 3);
  EXPECT_GT(report["errors"]["ENOTCONN"], 0);
  // The two nodes without a fault publish all of their 140 tiles each.
  EXPECT_GE(tiles["count"], 280);
  EXPECT_GE(report["phases"]["read_tiles"]["tiles"]["count"], tiles["count"]);
}

TEST_P(MainJobTest, PublishesEveryTileAcrossOutageOfThreeLeasePeriods) {
  ASSERT_NO_FATAL_FAILURE(StartNodes({"-o", "io_timeout=8s"}));
  nlohmann::json report = RunJob({"--duration=15s", "--fault=pause-disk-server@2s+12s"});
  EXPECT_FALSE(report["errors"].empty());
  EXPECT_EQ(report["phases"]["publish"]["tiles"]["count"], 600);
  EXPECT_EQ(report["phases"]["read_tiles"]["tiles"]["count"], 600);
}

TEST_P(MainJobTest, OutageFailsNoCallByDefault) {
  ASSERT_NO_FATAL_FAILURE(StartNodes());
  nlohmann::json report = RunJob({"--duration=15s", "--fault=pause-disk-server@2s+12s"});
  EXPECT_TRUE(report["errors"].empty()) << report["errors"];
  EXPECT_EQ(report["phases"]["read_tiles"]["tiles"]["count"], 600);
}

INSTANTIATE_TEST_SUITE_P(, MainJobTest, testing::Bool(), [](const auto& parameter) {
  return parameter.param ? "WithReservations" : "WithoutReservations";
});

}  // namespace
}  // namespace diskbound
