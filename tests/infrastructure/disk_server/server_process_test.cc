#include <csignal>

#include "base/text_file.h"
#include "infrastructure/disk_server/server_fixture.h"
#include "support/program_paths.h"
#include "testing/disk_server/lun.h"

namespace diskbound {
namespace {

using enum IoStatus;
using testing::HasSubstr;

class DiskServerProcessTest : public ServerFixture {
 protected:
  DiskServerProcessTest() { options_.trace_path = directory_.GetPath() / "trace"; }
  ~DiskServerProcessTest() override {
    if (process_) {
      process_->SendSignal(SIGTERM);
      EXPECT_EQ(WaitForExitCode(), 0);
    }
  }

  void StartProcess() {
    const std::filesystem::path output_path = directory_.GetPath() / "output";
    std::filesystem::remove(output_path);
    process_ = GetValue(Process::Spawn(
        {.arguments = {kDiskboundPath, "disk-server", "--listen", options_.listen_address, "--size",
                       "400T", "--data-directory", directory_.GetPath() / "data", "--reservations",
                       "--trace", options_.trace_path},
         .output_path = output_path}));
    WaitUntil(
        [&] { return ReadTextFile(output_path) == fmt::format("listening on {}\n", location_); });
  }

  std::optional<int> WaitForExitCode() {
    process_->WaitForExit(kLongTimeout);
    return process_->GetExitCode();
  }

  void KillAndRestart() {
    process_->SendSignal(SIGKILL);
    WaitForExitCode();
    StartProcess();
  }

  CommandOutput RunFault(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {"fault", location_});
    return RunDiskbound(std::move(arguments));
  }

  nlohmann::json RunFaultForJson(std::vector<std::string> arguments) {
    arguments.emplace_back("--json");
    const CommandOutput output = RunFault(std::move(arguments));
    EXPECT_THAT(output, ExitsWith(0));
    return nlohmann::json::parse(output.standard_output);
  }

  // Increments a sector until the task is destroyed, and checks that it never goes back.
  static Task<> CountUp(BlockDevice& device, SectorNumber sector, int& count) {
    uint8_t confirmed_value = 0;
    for (Sector current;;) {
      if (co_await device.Read(sector, current) != kOk) {
        continue;
      }
      EXPECT_EQ(current, MakeSector(current[0]));
      EXPECT_THAT(static_cast<uint8_t>(current[0] - confirmed_value), testing::AnyOf(0, 1));
      confirmed_value = current[0];
      if (co_await device.CompareAndWrite(sector, current, MakeSector(current[0] + 1)) == kOk) {
        ++confirmed_value;
        ++count;
      }
    }
  }

  std::optional<Process> process_;
};

TEST_F(DiskServerProcessTest, AcknowledgedCommandsSurviveKillsUnderLoad) {
  StartProcess();
  std::array<int, 8> counts{};
  for (size_t index = 0; index < counts.size(); ++index) {
    loop_.Spawn(CountUp(Connect(std::to_string(index)),
                        SectorNumber(index * (kSectorCount / counts.size())), counts[index]));
  }
  for (int iteration = 0; iteration < 6; ++iteration) {
    KillAndRestart();
    counts = {};
    WaitUntil([&] { return std::ranges::min(counts) >= 5; });
  }
  loop_.DestroyTasks();
}

TEST_F(DiskServerProcessTest, CrashPointsLeaveNoneHalfOrAllOfAWrite) {
  StartProcess();
  SectorNumber first_sector;
  for (const auto& [point, written_count, result] :
       {std::tuple("before", 0, "crash_before"), std::tuple("middle", 2, "crash_middle"),
        std::tuple("after", 4, "ok")}) {
    ASSERT_THAT(RunFault({"--kind", "write", "--crash", point}), ExitsWith(0));
    const std::vector<uint8_t> data(4 * kSectorSize, 1);
    EXPECT_EQ(loop_.Run(Connect("node").Write(first_sector, data)), kUnknown);
    EXPECT_EQ(WaitForExitCode(), disk_server::kCrashExitCode);
    EXPECT_EQ(ReadTrace().back(), fmt::format("node write {}", result));
    StartProcess();
    for (int index = 0; index < 4; ++index) {
      EXPECT_EQ(Read(*devices_.back(), first_sector++), index < written_count ? 1 : 0) << point;
    }
  }
}

TEST_F(DiskServerProcessTest, RegistrationsAndPreemptionsSurviveAKill) {
  StartProcess();
  ASSERT_THAT(loop_.Run(Connect("victim").Register(2)), Succeeds());
  ASSERT_THAT(loop_.Run(Connect("winner").Register(UINT64_MAX)), Succeeds());
  ASSERT_THAT(loop_.Run(Connect("winner").PreemptAndAbort(2)), Succeeds());
  KillAndRestart();
  EXPECT_EQ(Write(Connect("victim"), SectorNumber(0), 1), kReservationConflict);
  EXPECT_EQ(Write(Connect("winner"), SectorNumber(0), 1), kOk);
  EXPECT_EQ(RunFaultForJson({})["registrations"],
            nlohmann::json({{"", UINT64_MAX}, {"winner", UINT64_MAX}}));
  ASSERT_THAT(loop_.Run(Connect("winner").Register(0)), Succeeds());
  EXPECT_EQ(Write(Connect("victim"), SectorNumber(0), 2), kReservationConflict);
}

TEST_F(DiskServerProcessTest, PausedServerTimesOutAPartlySentWrite) {
  StartProcess();
  BlockDevice& device = Connect("node", kShortTimeout);
  process_->SendSignal(SIGSTOP);
  const std::vector<uint8_t> data(kMaxTransferSize, 1);
  std::vector<Task<IoStatus>> writes;
  while (writes.size() < 64) {
    writes.push_back(device.Write(SectorNumber(0), data));
  }
  EXPECT_THAT(loop_.Run(WhenAll(std::move(writes))), testing::Each(kUnknown));
  process_->SendSignal(SIGCONT);
  WaitUntil([&] { return loop_.Run(device.Drain()).has_value(); });
  BlockDevice& other = Connect("other");
  ASSERT_EQ(Write(other, SectorNumber(0), 2), kOk);
  EXPECT_EQ(Read(other, SectorNumber(0)), 2);
}

TEST_F(DiskServerProcessTest, FaultCommandAddsReleasesAndClears) {
  StartProcess();
  const nlohmann::json rule = RunFaultForJson(
      {"--initiator", "node", "--kind", "write,caw", "--sectors", "4-9", "--hold"})["rules"][0];
  EXPECT_EQ(rule["last_sector"], 9);
  EXPECT_EQ(RunFaultForJson({"--initiator", "other", "--stall"})["id"], 2);
  const PendingStatus status = StartWrite(Connect("node"), SectorNumber(5), 1);
  WaitForHeldCount(1);
  EXPECT_THAT(RunFault({}).standard_output,
              HasSubstr(R"(held: initiator="node" kind="write" length=512 sector=5)"));
  EXPECT_EQ(RunFaultForJson({"--release", "--initiator", "other"})["released_count"], 0);
  EXPECT_EQ(RunFaultForJson({"--release"})["released_count"], 1);
  EXPECT_EQ(WaitForStatus(status), kOk);
  EXPECT_EQ(RunFaultForJson({"--counters"})["initiators"]["node"]["written_bytes"], 512);
  EXPECT_THAT(RunFault({"--counters"}).standard_output, HasSubstr("512 B"));
  EXPECT_EQ(RunFaultForJson({"--clear", "--rule", "1"})["rules"].size(), 1);
  EXPECT_EQ(RunFaultForJson({"--clear"})["rules"].size(), 0);
  RunFaultForJson({"--profile", "--latency", "1ms"});
  EXPECT_EQ(RunFaultForJson({"--profile", "--bandwidth", "3.5G"})["profile"],
            nlohmann::json(disk_server::Profile{1'000'000, 3'500'000'000, 0}));
}

TEST_F(DiskServerProcessTest, InvalidArgumentsGetAReason) {
  StartProcess();
  const auto expect_failure = [](const CommandOutput& output, const std::string& reason) {
    EXPECT_NE(output.exit_code, 0);
    EXPECT_THAT(output.standard_error, HasSubstr(reason));
  };
  expect_failure(RunFault({"--initiator", "node"}), "no effect");
  expect_failure(RunFault({"--stall", "--sectors", "9-4"}), "greater than");
  expect_failure(RunFault({"--stall", "--sectors", "x"}), "invalid range");
  expect_failure(RunFault({"--stall", "--clear"}), "excludes");
  expect_failure(RunDiskbound({"disk-server", "--size", "1G"}), "--memory");
  expect_failure(RunDiskbound({"disk-server", "--size", "1G", "--data-directory", ""}), "empty");
  expect_failure(RunDiskbound({"disk-server", "--size", "511", "--memory"}), "512 to 4P");
  expect_failure(RunDiskbound({"disk-server", "--size", "1G", "--memory", "--listen",
                               options_.listen_address}),
                 "Address already in use");
}

}  // namespace
}  // namespace diskbound
