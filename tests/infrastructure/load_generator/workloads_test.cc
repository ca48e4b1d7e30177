// Runs every workload through the command line, on three mounts of the ceiling filesystem.

#include <absl/strings/str_split.h>

#include <csignal>
#include <future>

#include "support/program_paths.h"
#include "support/run_bench.h"
#include "support/temporary_directory.h"
#include "testing/local_cluster/fuse_mount.h"

namespace diskbound {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;

class WorkloadsTest : public testing::Test {
 protected:
  void SetUp() override {
    std::vector<std::string> arguments = {kCeilingFilesystemPath, "100M"};
    for (const char* name : {"0", "1", "2"}) {
      mounts_.push_back(directory_.GetPath() / name);
      fs::create_directory(mounts_.back());
      arguments.push_back(mounts_.back());
    }
    ceiling_ = Process::Spawn({.arguments = arguments}).value();
    while (!IsMounted(mounts_.back())) {
      ASSERT_FALSE(ceiling_->WaitForExit(10ms));
    }
  }

  void TearDown() override {
    ceiling_->SendSignal(SIGTERM);
    ASSERT_TRUE(ceiling_->WaitForExit(60s));
    EXPECT_EQ(ceiling_->GetExitCode(), 0);
  }

  json Run(const std::string& command_line, int exit_code = 0) {
    std::vector<std::string> arguments = absl::StrSplit(command_line, ' ');
    arguments.insert(arguments.end(), mounts_.begin(), mounts_.end());
    return RunBench(arguments, exit_code);
  }

  fs::path WaitForFile(const std::string& name) {
    fs::path path = fs::path(mounts_[0]) / name;
    while (!fs::exists(path)) {
      std::this_thread::sleep_for(1ms);
    }
    return path;
  }

  TemporaryDirectory directory_;
  std::vector<std::string> mounts_;
  std::optional<Process> ceiling_;
};

TEST_F(WorkloadsTest, PublishReadsBackEveryTile) {
  for (const std::string options : {"--layout zxy", "--layout flat", "--temporary-name random",
                                    "--temporary-name staging --read-back concurrent"}) {
    json phases = Run("publish --count 300 --directories 20 " + options)["phases"];
    EXPECT_EQ(phases["publish"]["tiles"]["count"], 300);
    EXPECT_EQ(phases["read_tiles"]["tiles"]["bytes"], phases["publish"]["tiles"]["bytes"]);
    EXPECT_NEAR(phases["publish"]["tiles"]["bytes"].get<double>() / 300, 32768, 16000);
  }
}

TEST_F(WorkloadsTest, PublishReplacesAndListsDeepTiles) {
  json phases = Run(
      "publish --name run --count 100 --rate 200 --directories 1 --depth 5 --replace --listers 1")
      ["phases"];
  EXPECT_EQ(phases["publish"]["replaced_tiles"]["count"], 100);
  EXPECT_GT(phases["publish"]["listings"]["count"], 0);
  EXPECT_EQ(phases["read_tiles"]["tiles"]["count"], 100);
  EXPECT_TRUE(fs::exists(mounts_[0] + "/run/level/level/0/0/99.tif"));
}

TEST_F(WorkloadsTest, OpenLoopPublishRunsSideLoadsAtTheirRates) {
  json phase =
      Run("publish --duration 1s --rate 100 --ingest-rate 10M --scene-size 1M "
          "--scene-retain 2M --scratch-rate 20")["phases"]["publish"];
  EXPECT_EQ(phase["tiles"]["count"], 100);
  EXPECT_EQ(phase["scenes"]["bytes"], 10'000'000);
  EXPECT_EQ(phase["scratch"]["count"], 20);
}

TEST_F(WorkloadsTest, RetentionLetsRunExceedVolumeSize) {
  json phase = Run("ingest --count 300 --size 1M --retain 5M --scene-sample 10")["phases"]["write"];
  EXPECT_EQ(phase["scenes"]["bytes"], 300'000'000);
  EXPECT_GE(phase["deleted_scenes"]["count"], 250);
}

TEST_F(WorkloadsTest, ErrorFailsRun) {
  EXPECT_THAT(Run("stream --size 200M", 1)["failures"][0].get<std::string>(),
              HasSubstr("No space left on device"));
}

TEST_F(WorkloadsTest, LostTileFailsRun) {
  auto report = std::async(std::launch::async, [this] {
    return Run("publish --name run --layout flat --rate 10 --duration 3s", 1);
  });
  fs::remove(WaitForFile("run/tiles/0.tif"));
  EXPECT_THAT(report.get()["failures"].dump(), HasSubstr("0.tif"));
}

TEST_F(WorkloadsTest, StreamUsesUnalignedRequests) {
  EXPECT_EQ(Run("stream --size 3M --request-size 7001")["phases"]["read_scenes"]["scenes"]["bytes"],
            3'000'000);
}

TEST_F(WorkloadsTest, HotDirectoryEndsEmpty) {
  json phases = Run("hot-directory --name run --count 1000 --listers 1 --size 10")["phases"];
  EXPECT_EQ(phases["create"]["files"]["count"], 1000);
  EXPECT_GE(phases["create"]["listings"]["count"], 1);
  EXPECT_EQ(phases["unlink"]["files"]["count"], 1000);
  EXPECT_TRUE(fs::is_empty(fs::path(mounts_[1]) / "run"));
}

TEST_F(WorkloadsTest, NameRaceHasWinners) {
  EXPECT_GE(Run("name-race --duration 200ms")["phases"]["race"]["wins"]["count"], 1);
}

TEST_F(WorkloadsTest, ChurnKeepsVolumeNearTarget) {
  json report = Run("churn --percent 90 --turnovers 5 --scene-size 500K --settle-time 0");
  EXPECT_NEAR(report["used_percent_after_fill"].get<double>(), 90, 0.1);
  EXPECT_LE(report["used_percent_during_churn"]["max"], 94);
  EXPECT_GE(report["phases"]["churn"]["deleted_files"]["bytes"], 45'000'000);
}

TEST_F(WorkloadsTest, ExhaustWritesWhatStatfsOffers) {
  EXPECT_EQ(Run("exhaust --size 8MiB --settle-time 0")["written_percent"], 100);
  EXPECT_GT(fs::space(mounts_[0]).available, 99'000'000);
}

TEST_F(WorkloadsTest, PopulateKeepsTreeAndWalkRemovesIt) {
  Run("populate --name kept --count 200 --layout flat");
  EXPECT_EQ(std::distance(fs::directory_iterator(fs::path(mounts_[2]) / "kept/tiles"), {}), 200);
  json phases = Run("walk --name removed --count 200 --directories 10")["phases"];
  for (const char* name : {"list", "stat", "remove"}) {
    EXPECT_EQ(phases[name]["files"]["count"], 200) << name;
  }
  EXPECT_FALSE(fs::exists(fs::path(mounts_[2]) / "removed"));
}

TEST_F(WorkloadsTest, LatencyTimesEveryOperation) {
  json phases = Run("latency --count 5")["phases"];
  EXPECT_EQ(phases.size(), 7);
  for (json& phase : phases) {
    EXPECT_EQ(phase["operations"]["count"], 5);
  }
}

TEST_F(WorkloadsTest, RejectsBadArgumentsAndLeavesNothing) {
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases = {
      {{directory_.GetPath()}, "does not show a directory"},
      {{directory_.GetPath() / "missing"}, "No such file or directory"},
      {{"--size", "0"}, "at least 1 bytes"},
      {{"--fault", "kill-node@1s"}, "requires --cluster"},
      {{"--fault", "explode@1s"}, "invalid fault"}};
  for (auto [arguments, message] : cases) {
    arguments.insert(arguments.begin(), {"bench", "publish", mounts_[0]});
    const CommandOutput output = RunDiskbound(arguments);
    EXPECT_NE(output.exit_code, 0);
    EXPECT_THAT(output.standard_error, HasSubstr(message));
  }
  EXPECT_TRUE(fs::is_empty(mounts_[0]));
}

}  // namespace
}  // namespace diskbound
