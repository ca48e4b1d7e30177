// How the back end makes commands durable on each kind of write cache.
#include <gtest/gtest-spi.h>

#include "unit/device/scsi/scsi_fixture.h"

namespace diskbound::scsi {
namespace {

using namespace std::chrono_literals;

class ScsiDurabilityTest : public ScsiFixture {
 protected:
  // Leaves a write in the cache, where a write with FUA is until the target has destaged it.
  void WriteToCache(MockPath& path, SectorNumber sector, uint8_t value) {
    const Sector contents = MakeSector(value);
    const Command command{.kind = Command::Kind::kWrite, .sector = sector, .source = contents};
    EXPECT_EQ(target.Execute(path, EncodeCommand(command, false)).status, 0);
  }
  uint8_t GetValueAfterPowerLoss(SectorNumber sector) {
    target.DiscardCache();
    return GetValue(sector);
  }
};

TEST_F(ScsiDurabilityTest, ResultsAreDurableWithAVolatileCache) {
  Initiator& node = Open(2, 1);
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kOk);
  EXPECT_EQ(GetValueAfterPowerLoss(SectorNumber(1)), 1);
  EXPECT_EQ(node.Run(node.device.CompareAndWrite(SectorNumber(1), MakeSector(1), MakeSector(2))),
            IoStatus::kOk);
  EXPECT_EQ(GetValueAfterPowerLoss(SectorNumber(1)), 2);

  WriteToCache(node.host.paths[0], SectorNumber(1), 3);
  ASSERT_EQ(GetValueAfterPowerLoss(SectorNumber(1)), 2);
  WriteToCache(node.host.paths[0], SectorNumber(1), 3);
  EXPECT_EQ(node.ReadValue(SectorNumber(1)), 3);
  EXPECT_EQ(GetValueAfterPowerLoss(SectorNumber(1)), 3);
  WriteToCache(node.host.paths[0], SectorNumber(1), 4);
  EXPECT_EQ(node.Run(node.device.CompareAndWrite(SectorNumber(1), MakeSector(3), MakeSector(5))),
            IoStatus::kMiscompare);
  EXPECT_EQ(GetValueAfterPowerLoss(SectorNumber(1)), 4);
}

TEST_F(ScsiDurabilityTest, VolatileCacheWithoutFuaOpensOnlyForReading) {
  EXPECT_EQ(Open(1).Write(SectorNumber(1), 1), IoStatus::kOk);
  target.has_fua = false;
  Initiator& writer = initiators.emplace_back(world, target, target.AddHost(1));
  EXPECT_THAT(writer.Run(writer.device.Open()), FailsWithCode(ENOTSUP));
  EXPECT_EQ(writer.GetSeverity("durability"), ProbeCheck::Severity::kFailed);
  EXPECT_EQ(std::ranges::count_if(writer.host.paths[0].requests, &Request::IsWrite), 0);

  Initiator& reader =
      initiators.emplace_back(world, target, writer.host, DeviceOptions{.is_read_only = true});
  ASSERT_THAT(reader.Run(reader.device.Open()), Succeeds());
  EXPECT_EQ(reader.ReadValue(SectorNumber(1)), 1);
}

TEST_F(ScsiDurabilityTest, RegistrationRefusesAVolatileCacheThatAReservationHid) {
  Open(1, 1);
  target.has_fua = false;
  target.restricts_mode_sense = true;
  Initiator& node = Open(1);
  for (const uint64_t key : {2, 3}) {
    EXPECT_THAT(node.Register(key), FailsWithCode(ENOTSUP));
    EXPECT_NE(node.Write(SectorNumber(1), 1), IoStatus::kOk);
  }
  EXPECT_EQ(GetValue(SectorNumber(1)), 0);
}

TEST_F(ScsiDurabilityTest, ReadsOfAnUnregisteredHostAreDurable) {
  target.restricts_mode_sense = true;
  WriteToCache(Open(1, 1).host.paths[0], SectorNumber(1), 1);
  EXPECT_EQ(Open(1).ReadValue(SectorNumber(1)), 1);
  EXPECT_EQ(GetValueAfterPowerLoss(SectorNumber(1)), 1);
}

TEST_F(ScsiDurabilityTest, UnregisteredHostReadsALunThatRejectsFua) {
  target.restricts_mode_sense = true;
  target.has_fua = target.has_write_cache = false;
  ASSERT_EQ(Open(1, 1).Write(SectorNumber(1), 1), IoStatus::kOk);
  EXPECT_EQ(Open(1).ReadValue(SectorNumber(1)), 1);
}

TEST_F(ScsiDurabilityTest, WritesStopWhileTheCacheOfALunWithoutFuaIsEnabled) {
  target.has_fua = target.has_write_cache = false;
  Initiator& node = Open(2, 1);
  target.has_write_cache = true;
  const IoStatus status = node.Write(SectorNumber(1), 1);
  world.RunFor(5s);
  EXPECT_TRUE(status != IoStatus::kOk || GetValueAfterPowerLoss(SectorNumber(1)) == 1);
  EXPECT_EQ(node.Write(SectorNumber(2), 1), IoStatus::kUnknown);
  EXPECT_EQ(GetValue(SectorNumber(2)), 0);
  target.has_write_cache = false;
  EXPECT_EQ(node.Write(SectorNumber(2), 1), IoStatus::kOk);
}

// The reset empties the cache, and restores the saved mode page, in which the cache is disabled.
TEST_F(ScsiDurabilityTest, WriteIsUnknownIfTheArrayResetsBeforeItsCacheIsChecked) {
  target.has_fua = target.has_write_cache = false;
  for (const Response& response : {MakeTransportError(), MakeSense(0x2, 0x04, 0x01),
                                   MakeSense(0x6, 0x29, 0x00), Response{.status = 0x18}}) {
    Initiator& node = Open(1, initiators.size() + 1);
    node.host.paths[0].intercept = [&,
                                    response](const Request& request) -> std::optional<Response> {
      if (request.cdb[0] != kModeSenseOpcode || !std::exchange(target.has_write_cache, false)) {
        return std::nullopt;
      }
      target.DiscardCache();
      return response;
    };
    target.has_write_cache = true;
    EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kUnknown);
    ASSERT_EQ(GetValue(SectorNumber(1)), 0);
  }
}

// Bug 706: no command shows that the cache was enabled.
TEST_F(ScsiDurabilityTest, OpenBugWriteIsLostIfTheCacheIsEnabledOnlyBetweenTwoChecks) {
  target.has_fua = target.has_write_cache = false;
  Initiator& node = Open(1, 1);
  node.host.paths[0].intercept = [&](const Request& request) -> std::optional<Response> {
    if (request.cdb[0] == kModeSenseOpcode && std::exchange(target.has_write_cache, false)) {
      target.DiscardCache();
    }
    return std::nullopt;
  };
  target.has_write_cache = true;
  const IoStatus status = node.Write(SectorNumber(1), 1);
  ASSERT_EQ(GetValue(SectorNumber(1)), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(status, IoStatus::kOk), "status");
}

TEST_F(ScsiDurabilityTest, NonVolatileCacheNeedsNeitherFuaNorSynchronizeCache) {
  target.cache_support = 2;
  for (const bool has_fua : {true, false}) {
    target.has_fua = has_fua;
    Initiator& node = Open(1);
    EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kOk);
    EXPECT_EQ(node.ReadValue(SectorNumber(1)), 1);
    std::erase_if(node.host.paths[0].requests, IsInquiry);
    ASSERT_EQ(node.host.paths[0].requests.size(), 2);
    for (const Request& request : node.host.paths[0].requests) {
      ASSERT_EQ(request.cdb[1], 0) << "FUA";
    }
  }
}

TEST_F(ScsiDurabilityTest, EnabledCacheIsVolatileUnlessTheLunReportsOnlyANonVolatileOne) {
  for (const uint8_t cache_support : {0, 1, 3}) {
    target.cache_support = cache_support;
    EXPECT_EQ(Open(1).Write(SectorNumber(cache_support), 1), IoStatus::kOk);
    EXPECT_EQ(GetValueAfterPowerLoss(SectorNumber(cache_support)), 1);
  }
}

TEST_F(ScsiDurabilityTest, LunWithoutACachingPageIsRefused) {
  MockHost& host = target.AddHost(1);
  host.paths[0].intercept = [](const Request& request) {
    return request.cdb[0] == kModeSenseOpcode ? std::optional(MakeSense(0x5, 0x24, 0))
                                              : std::nullopt;
  };
  Initiator node(world, target, host);
  EXPECT_THAT(node.Run(node.device.Open()), FailsWithCode(ENOTSUP));
}

TEST_F(ScsiDurabilityTest, ModeSenseThatConflictsIsRepeatedOnARegisteredPath) {
  target.restricts_mode_sense = true;
  target.max_registration_count = 2;
  Open(1, 1);
  MockHost& host = target.AddHost(2);
  host.paths[0].info.is_optimized = false;
  Initiator& node = Open(host);
  ASSERT_EQ(node.GetSeverity("durability"), ProbeCheck::Severity::kUnverified);
  EXPECT_EQ(node.ReadValue(SectorNumber(1)), 0);
  ASSERT_THAT(node.Register(2), Succeeds());
  EXPECT_EQ(node.GetSeverity("durability"), ProbeCheck::Severity::kPassed);
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kOk);
  EXPECT_EQ(GetValueAfterPowerLoss(SectorNumber(1)), 1);
}

TEST_F(ScsiDurabilityTest, SendsNoWriteWhileDurabilityIsUnverified) {
  target.restricts_mode_sense = true;
  Open(1, 1);
  Initiator& tool = Open(1);
  ASSERT_EQ(tool.GetSeverity("durability"), ProbeCheck::Severity::kUnverified);
  Open(tool.host, 2);
  EXPECT_EQ(tool.Write(SectorNumber(1), 1), IoStatus::kReservationConflict);
  EXPECT_EQ(GetValue(SectorNumber(1)), 0);
}

}  // namespace
}  // namespace diskbound::scsi
