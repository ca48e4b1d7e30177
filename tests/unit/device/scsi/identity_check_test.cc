// When the check of a path's LUN may run beside its command, and what that saves.
#include <fstream>

#include "device/scsi/nexus_error_counter.h"
#include "support/temporary_directory.h"
#include "unit/device/scsi/scsi_fixture.h"

namespace diskbound::scsi {
namespace {

using namespace std::chrono_literals;

using ScsiIdentityCheckTest = ScsiFixture;

TEST_F(ScsiIdentityCheckTest, ReadTakesOneRoundTripAndWriteTwo) {
  for (const bool has_fua : {true, false}) {
    target.has_fua = target.has_write_cache = has_fua;
    Initiator& node = Open(4, initiators.size() + 1);
    const Instant start = world.Now();
    EXPECT_EQ(node.Write(SectorNumber(1), 7), IoStatus::kOk);
    EXPECT_EQ(world.Now() - start, 2ms);
    EXPECT_EQ(node.ReadValue(SectorNumber(1)), 7);
    EXPECT_EQ(world.Now() - start, 3ms);
  }
}

TEST_F(ScsiIdentityCheckTest, WriteDoesNotWaitForTheCheckOfAnEarlierOne) {
  Initiator& node = Open(1, 1);
  ASSERT_EQ(node.Write(SectorNumber(1), 7), IoStatus::kOk);
  node.StartWrite(SectorNumber(2), 7);
  world.RunFor(300us);
  const Instant start = world.Now();
  EXPECT_EQ(node.Write(SectorNumber(3), 7), IoStatus::kOk);
  EXPECT_EQ(world.Now() - start, 2ms);
}

TEST_F(ScsiIdentityCheckTest, LaterCheckDoesNotOverruleOneThatFindsAnotherLun) {
  Initiator& node = Open(1, 1);
  MockPath& path = node.host.paths[0];
  path.lun_identifier = 2;
  path.should_hold = IsInquiry;
  node.StartWrite(SectorNumber(1), 7);
  world.RunFor(500us);
  const auto status = node.StartWrite(SectorNumber(2), 7);
  world.RunFor(700us);
  const auto checks = std::exchange(path.held_commands, {});
  ASSERT_EQ(checks.size(), 1);
  const Response late_response = target.Execute(path, checks.front().request);
  path.should_hold = nullptr;
  world.RunFor(400us);
  path.lun_identifier = 1;
  world.RunFor(10ms);
  checks.front().callback(late_response);
  world.RunFor(2 * kCommandTimeout);
  EXPECT_EQ(*status, IoStatus::kUnknown);
}

TEST_F(ScsiIdentityCheckTest, UnansweredChecksLeaveASlotForAHeartbeat) {
  MockHost& host = target.AddHost(1);
  MockPath& path = host.paths[0];
  path.info.queue_depth = 8;
  Initiator& node = Open(host, 1);
  path.should_hold = IsInquiry;
  for (int index = 0; index < 8; ++index) {
    node.StartWrite(SectorNumber(1), 7, Priority::kData);
    world.RunFor(2ms);
  }
  path.should_hold = IsAnyCommand;
  for (int index = 0; index < 8; ++index) {
    node.StartWrite(SectorNumber(1), 7, Priority::kData);
    node.StartWrite(SectorNumber(2), 7, Priority::kMetadata);
  }
  world.RunFor(2ms);
  EXPECT_LT(path.held_commands.size(), path.info.queue_depth);
}

TEST_F(ScsiIdentityCheckTest, RemappingBetweenTheCheckAndItsReadIsFound) {
  for (const bool has_counter : {true, false}) {
    MockHost& host = target.AddHost(1);
    MockPath& path = host.paths[0];
    path.error_count = has_counter ? path.error_count : std::nullopt;
    Initiator& node = Open(host);
    path.should_hold = IsRead;
    Sector contents{};
    const auto status = world.Start(node.process, node.device.Read(SectorNumber(1), contents));
    world.RunFor(10ms);
    // The kernel consumes the unit attention.
    path.lun_identifier = 2;
    if (path.error_count) {
      ++*path.error_count;
    }
    target.Release(path);
    world.RunFor(2 * kCommandTimeout);
    EXPECT_EQ(*status, IoStatus::kUnknown);
  }
}

TEST_F(ScsiIdentityCheckTest, CheckBesideAReadConfirmsNoWrite) {
  Initiator& node = Open(1, 1);
  MockPath& path = node.host.paths[0];
  path.should_hold = IsPlainWrite;
  const auto status = node.StartWrite(SectorNumber(1), 7);
  world.RunFor(10ms);
  ASSERT_EQ(node.ReadValue(SectorNumber(2)), 0);
  path.lun_identifier = 2;
  target.Release(path);
  world.RunFor(2 * kCommandTimeout);
  EXPECT_EQ(*status, IoStatus::kUnknown);
}

TEST(ScsiNexusErrorCounterTest, FollowsEveryLunOfTheTarget) {
  const TemporaryDirectory directory;
  const auto set_count = [&](size_t lun, const char* text) {
    const std::filesystem::path lun_directory = directory.GetPath() / fmt::format("0:0:0:{}", lun);
    std::filesystem::create_directories(lun_directory);
    std::ofstream(lun_directory / "ioerr_cnt") << text << '\n';
  };
  EXPECT_FALSE(NexusErrorCounter(directory.GetPath()).ReadCount());
  set_count(0, "0x9");
  set_count(1, "0x9");
  NexusErrorCounter counter(directory.GetPath());
  const uint64_t initial_count = counter.ReadCount().value();
  EXPECT_EQ(counter.ReadCount(), initial_count);
  set_count(1, "0xa");
  EXPECT_EQ(counter.ReadCount(), initial_count + 1);
  set_count(1, "");
  EXPECT_FALSE(counter.ReadCount());
  for (size_t lun = 0; lun <= NexusErrorCounter::kMaxLunCount; ++lun) {
    set_count(lun, "0x0");
  }
  EXPECT_FALSE(NexusErrorCounter(directory.GetPath()).ReadCount());
}

}  // namespace
}  // namespace diskbound::scsi
