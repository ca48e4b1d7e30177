// How the back end makes commands durable on each kind of write cache.
#include "unit/device/scsi/scsi_fixture.h"

namespace diskbound::scsi {
namespace {

using namespace std::chrono_literals;

class ScsiDurabilityTest : public ScsiFixture {
 protected:
  // Leaves a write in the cache, as a host does that fails before its SYNCHRONIZE CACHE.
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

TEST_F(ScsiDurabilityTest, ResultsAreDurableWithoutFua) {
  target.has_fua = false;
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

TEST_F(ScsiDurabilityTest, PowerLossBeforeSynchronizeCacheInvalidatesTheResult) {
  target.has_fua = false;
  Initiator& node = Open(1, 1);
  bool loses_power = true;
  node.host.paths[0].intercept = [&](const Request& request) -> std::optional<Response> {
    if (request.cdb[0] != kSynchronizeCacheOpcode || !std::exchange(loses_power, false)) {
      return std::nullopt;
    }
    target.DiscardCache();
    return MakeSense(0x6, 0x29, 0x01);  // POWER ON OCCURRED
  };
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kUnknown);
  loses_power = true;
  WriteToCache(node.host.paths[0], SectorNumber(1), 2);
  EXPECT_EQ(node.ReadValue(SectorNumber(1)), 0);
}

TEST_F(ScsiDurabilityTest, FullQueueRepeatsOnlySynchronizeCache) {
  target.has_fua = false;
  Initiator& node = Open(1, 1);
  MockPath& path = node.host.paths[0];
  path.intercept = [&](const Request& request) {
    const bool is_full = request.cdb[0] == kSynchronizeCacheOpcode &&
                         path.CountRequests(kSynchronizeCacheOpcode) < 3;
    return is_full ? std::optional(Response{.status = 0x28}) : std::nullopt;
  };
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kOk);
  EXPECT_EQ(path.CountRequests(kWriteOpcode), 1);
  EXPECT_EQ(GetValueAfterPowerLoss(SectorNumber(1)), 1);
}

TEST_F(ScsiDurabilityTest, WriteIsUnknownIfSynchronizeCacheFails) {
  target.has_fua = false;
  for (const Response& response :
       {MakeSense(0x3, 0x0C, 0), Response{.status = 0x18}, MakeTransportError()}) {
    Initiator& node = Open(1, 1);
    node.host.paths[0].intercept = [response](const Request& request) {
      return request.cdb[0] == kSynchronizeCacheOpcode ? std::optional(response) : std::nullopt;
    };
    EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kUnknown);
    EXPECT_EQ(node.host.paths[0].CountRequests(kWriteOpcode), 1);
  }
}

TEST_F(ScsiDurabilityTest, ReadSynchronizesOnARegisteredPath) {
  target.has_fua = false;
  MockHost& host = target.AddHost(2);
  host.paths[1].info.is_optimized = false;
  Initiator& node = Open(host, 1);
  host.paths[0].key = 0;
  WriteToCache(host.paths[1], SectorNumber(1), 1);
  EXPECT_EQ(node.ReadValue(SectorNumber(1)), 1);
  EXPECT_EQ(GetValueAfterPowerLoss(SectorNumber(1)), 1);
}

TEST_F(ScsiDurabilityTest, ReadsOfAFencedHostBecomeDurableWhenItRegisters) {
  target.has_fua = false;
  Initiator& victim = Open(2, 1);
  Initiator& winner = Open(1, 2);
  ASSERT_THAT(winner.Preempt(1), Succeeds());
  WriteToCache(winner.host.paths[0], SectorNumber(1), 1);
  EXPECT_EQ(Open(1).ReadValue(SectorNumber(1)), 1);
  EXPECT_EQ(victim.ReadValue(SectorNumber(1)), 1);
  EXPECT_THAT(victim.Register(3), Succeeds());
  EXPECT_EQ(GetValueAfterPowerLoss(SectorNumber(1)), 1);
}

TEST_F(ScsiDurabilityTest, NonVolatileCacheNeedsNeitherFuaNorSynchronizeCache) {
  target.cache_support = 2;
  for (const bool has_fua : {true, false}) {
    target.has_fua = has_fua;
    Initiator& node = Open(1);
    EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kOk);
    EXPECT_EQ(node.ReadValue(SectorNumber(1)), 1);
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

TEST_F(ScsiDurabilityTest, LunWithoutACachingPageIsSynchronized) {
  MockHost& host = target.AddHost(1);
  host.paths[0].intercept = [](const Request& request) {
    return request.cdb[0] == kModeSenseOpcode ? std::optional(MakeSense(0x5, 0x24, 0))
                                              : std::nullopt;
  };
  EXPECT_EQ(Open(host, 1).Write(SectorNumber(1), 1), IoStatus::kOk);
  EXPECT_EQ(GetValueAfterPowerLoss(SectorNumber(1)), 1);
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
