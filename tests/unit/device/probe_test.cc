#include "device/probe.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "infrastructure/disk_server/server_fixture.h"
#include "support/memory_device.h"
#include "support/program_paths.h"
#include "support/run_diskbound.h"

namespace diskbound {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using enum ProbeCheck::Severity;

std::vector<ProbeCheck::Severity> GetSeverities(MemoryDevice& device) {
  EventLoop loop;
  std::vector<ProbeCheck::Severity> severities;
  for (const ProbeCheck& check : loop.Run(ProbeCommands(loop, device))) {
    severities.push_back(check.severity);
  }
  return severities;
}

TEST(ProbeTest, PassesWithoutChangingData) {
  MemoryDevice device(1 << 30);
  device.sectors[SectorNumber(7)].fill(7);
  const auto initial_sectors = device.sectors;
  EXPECT_THAT(GetSeverities(device), ElementsAre(kPassed, kPassed, kPassed));
  EXPECT_EQ(device.sectors, initial_sectors);
}

TEST(ProbeTest, WritesOnlyASectorThatNoVolumeUses) {
  MemoryDevice device(1 << 30);
  device.intercept = [](const Command& command) -> std::optional<IoStatus> {
    EXPECT_TRUE(command.kind == Command::Kind::kRead || command.sector == SectorNumber(7));
    return std::nullopt;
  };
  EXPECT_THAT(GetSeverities(device), ElementsAre(kPassed, kPassed, kPassed));
}

TEST(ProbeTest, DetectsAComparisonWithAConstantResult) {
  MemoryDevice device(1 << 30);
  IoStatus status = IoStatus::kOk;
  device.intercept = [&](const Command& command) {
    return command.kind == Command::Kind::kRead ? std::nullopt : std::optional(status);
  };
  EXPECT_THAT(GetSeverities(device), ElementsAre(kPassed, kFailed, kPassed));
  status = IoStatus::kMiscompare;
  EXPECT_THAT(GetSeverities(device), ElementsAre(kPassed, kPassed, kFailed));
  status = IoStatus::kReservationConflict;
  EXPECT_THAT(GetSeverities(device), ElementsAre(kPassed, kUnverified, kUnverified));
}

TEST(ProbeTest, RejectsAPathThatIsNoBlockDevice) {
  const CommandOutput output = RunDiskbound({"probe", kDiskboundPath});
  EXPECT_THAT(output, ExitsWith(1));
  EXPECT_THAT(output.standard_error, HasSubstr("is not a block device"));
}

using ProbeServerTest = ServerFixture;

TEST_F(ProbeServerTest, PassesOnAReservedLunAndLeavesItAsItWas) {
  options_.has_reservations = true;
  StartServer();
  BlockDevice& owner = Connect("owner");
  ASSERT_THAT(loop_.Run(owner.Register(1)), Succeeds());
  ASSERT_EQ(Write(owner, SectorNumber(7), 7), IoStatus::kOk);

  const CommandOutput output = RunDiskbound({"probe", location_, "--json"});
  ASSERT_THAT(output, ExitsWith(0));
  const auto report = nlohmann::json::parse(output.standard_output);
  EXPECT_EQ(report["fit"], true);
  EXPECT_EQ(report["checks"].size(), 4);
  for (const auto& check : report["checks"]) {
    EXPECT_EQ(check["verdict"], "passed") << check;
  }
  EXPECT_GT(report["rates"]["caws_per_second"], 0);
  EXPECT_EQ(CompareAndWrite(owner, SectorNumber(7), 7, 8), IoStatus::kOk);
}

TEST_F(ProbeServerTest, FailsIfTheServerIsUnreachable) {
  EXPECT_THAT(RunDiskbound({"probe", location_}), ExitsWith(1));
}

}  // namespace
}  // namespace diskbound
