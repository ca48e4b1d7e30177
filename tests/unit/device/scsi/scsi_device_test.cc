#include <gtest/gtest-spi.h>

#include "unit/device/scsi/scsi_fixture.h"

namespace diskbound::scsi {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

using ScsiDeviceTest = ScsiFixture;

TEST_F(ScsiDeviceTest, ComparesAndWritesTheLastSectorOfALargeLun) {
  Initiator& node = Open(1);
  const SectorNumber sector = node.device.GetEndSector() - 1;
  EXPECT_EQ(sector, SectorNumber(781'249'999'999));
  EXPECT_EQ(node.Write(sector, 1), IoStatus::kOk);
  EXPECT_EQ(node.Run(node.device.CompareAndWrite(sector, MakeSector(9), MakeSector(3))),
            IoStatus::kMiscompare);
  EXPECT_EQ(node.Run(node.device.CompareAndWrite(sector, MakeSector(1), MakeSector(2))),
            IoStatus::kOk);
  Sector contents{};
  EXPECT_EQ(node.Run(node.device.Read(sector, contents)), IoStatus::kOk);
  EXPECT_EQ(contents, MakeSector(2));
  EXPECT_EQ(node.Write(sector + 1, 1), IoStatus::kFailed);
  std::erase_if(node.host.paths[0].requests, IsInquiry);
  for (const Request& request : node.host.paths[0].requests) {
    EXPECT_EQ(request.cdb[1], 0x08) << "FUA";
  }
}

TEST_F(ScsiDeviceTest, RecognizesCompareAndWriteThatTheKernelRepeated) {
  Initiator& node = Open(1);
  MockPath& path = node.host.paths[0];
  bool is_repeated = true;
  path.intercept = [&](const Request& request) -> std::optional<Response> {
    if (request.cdb[0] == kCompareAndWriteOpcode && std::exchange(is_repeated, false)) {
      EXPECT_EQ(target.Execute(path, request).status, 0);
    }
    return std::nullopt;
  };
  EXPECT_EQ(node.Run(node.device.CompareAndWrite(SectorNumber(1), MakeSector(0), MakeSector(1))),
            IoStatus::kOk);
  EXPECT_EQ(node.Run(node.device.CompareAndWrite(SectorNumber(1), MakeSector(0), MakeSector(2))),
            IoStatus::kMiscompare);
  EXPECT_EQ(GetValue(SectorNumber(1)), 1);
}

TEST_F(ScsiDeviceTest, WritesBeyondTheOldEndAfterCapacityChange) {
  bool is_enlarged = false;
  MockHost& host = target.AddHost(1);
  host.paths[0].intercept = [&](const Request& request) -> std::optional<Response> {
    if (request.cdb[0] == EncodeReadCapacity().cdb[0]) {
      return Response{.data_in = {0, 0, 0, 0, 0, 0, 0, 99, 0, 0, 2, 0}};
    }
    // CAPACITY DATA HAS CHANGED
    return std::exchange(is_enlarged, false) ? std::optional(MakeSense(0x6, 0x2A, 0x09))
                                             : std::nullopt;
  };
  Initiator& node = Open(host, 1);
  ASSERT_EQ(node.device.GetSectorCount(), 100);
  is_enlarged = true;
  EXPECT_EQ(node.Write(SectorNumber(1000), 7), IoStatus::kOk);
  EXPECT_EQ(host.paths[0].CountRequests(kWriteOpcode), 2);
  EXPECT_EQ(GetValue(SectorNumber(1000)), 7);
}

TEST_F(ScsiDeviceTest, OmitsFuaOnALunThatNeedsNone) {
  target.has_fua = target.has_write_cache = false;
  EXPECT_EQ(Open(1).Write(SectorNumber(1), 1), IoStatus::kOk);
}

TEST_F(ScsiDeviceTest, SplitsTransfersAtTheLimit) {
  target.max_transfer_sectors = 120;
  Initiator& node = Open(2);
  std::vector<uint8_t> source(kMaxTransferSize);
  std::ranges::generate(source, [&] { return node.process.GenerateRandom(256); });
  std::vector<uint8_t> destination(source.size());
  EXPECT_EQ(node.Run(node.device.Write(SectorNumber(7), source)), IoStatus::kOk);
  EXPECT_EQ(node.Run(node.device.Read(SectorNumber(7), destination)), IoStatus::kOk);
  EXPECT_TRUE(source == destination);
  EXPECT_EQ(GetValue(SectorNumber(7) + 2047), source[2047 * kSectorSize]);
}

TEST_F(ScsiDeviceTest, PartlyFencedWriteIsUnknown) {
  target.max_transfer_sectors = 1;
  Initiator& node = Open(1, 1);
  node.host.paths[0].intercept = [](const Request& request) {
    return IsPlainWrite(request) && request.cdb[9] == 1 ? std::optional(Response{.status = 0x18})
                                                        : std::nullopt;
  };
  EXPECT_EQ(node.Run(node.device.Write(SectorNumber(0), std::vector<uint8_t>(1024, 1))),
            IoStatus::kUnknown);
}

TEST_F(ScsiDeviceTest, ReportsAFullThinPoolAsNoSpace) {
  target.max_transfer_sectors = 1;
  Initiator& node = Open(1, 1);
  target.is_pool_full = true;
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kNoSpace);
  EXPECT_EQ(node.Run(node.device.CompareAndWrite(SectorNumber(1), MakeSector(0), MakeSector(1))),
            IoStatus::kNoSpace);
  target.is_pool_full = false;
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kOk);

  // Only the second transfer of a write is refused.
  Response refusal = MakeSense(0x7, 0x27, 0x07);
  node.host.paths[0].intercept = [&](const Request& request) {
    return IsPlainWrite(request) && request.cdb[9] == 1 ? std::optional(refusal) : std::nullopt;
  };
  EXPECT_EQ(node.Run(node.device.Write(SectorNumber(0), std::vector<uint8_t>(1024, 1))),
            IoStatus::kNoSpace);
  refusal = MakeSense(0x7, 0x27, 0x00);  // WRITE PROTECTED
  EXPECT_EQ(node.Run(node.device.Write(SectorNumber(0), std::vector<uint8_t>(1024, 1))),
            IoStatus::kNoSpace);
  refusal = MakeSense(0x3, 0x0C, 0x00);  // WRITE ERROR
  EXPECT_EQ(node.Run(node.device.Write(SectorNumber(0), std::vector<uint8_t>(1024, 1))),
            IoStatus::kFailed);
}

TEST_F(ScsiDeviceTest, ReadOnlyDeviceSendsNoCommandThatCanChangeTheLun) {
  MockHost& host = Open(2, 1).host;
  initiators.clear();
  Initiator& tool =
      initiators.emplace_back(world, target, host, DeviceOptions{.is_read_only = true});
  ASSERT_THAT(tool.Run(tool.device.Open()), Succeeds());
  EXPECT_TRUE(tool.device.HasReservations());
  EXPECT_EQ(tool.ReadValue(SectorNumber(1)), 0);
  EXPECT_EQ(tool.Write(SectorNumber(1), 1), IoStatus::kFailed);
  EXPECT_THAT(tool.Register(2), FailsWithCode(EROFS));
  world.RunFor(20s);
  for (const MockPath& path : host.paths) {
    EXPECT_EQ(std::ranges::count_if(path.requests, &Request::IsWrite), 0);
  }
}

TEST_F(ScsiDeviceTest, ResendsOnlyWritesThatWereNotExecuted) {
  Initiator& node = Open(1);
  MockPath& path = node.host.paths[0];
  const auto write_after = [&](Response response) {
    path.requests.clear();
    path.intercept = [&](const Request& request) {
      return IsPlainWrite(request) && path.CountRequests(kWriteOpcode) == 1
                 ? std::optional(response)
                 : std::nullopt;
    };
    const IoStatus status = node.Write(SectorNumber(1), 1);
    path.intercept = nullptr;
    return std::pair(status, path.CountRequests(kWriteOpcode));
  };
  for (const Response& response : {MakeSense(0x6, 0x29, 0), MakeSense(0x2, 0x04, 0x0A),
                                   Response{.status = 0x28}, Response{.system_error = ENODEV}}) {
    EXPECT_THAT(write_after(response), testing::Pair(IoStatus::kOk, 2));
  }
  for (const Response& response : {MakeTransportError(), MakeSense(0xB, 0x47, 0),
                                   MakeSense(0x2, 0x08, 0), Response{.status = 0x40}}) {
    EXPECT_THAT(write_after(response), testing::Pair(IoStatus::kUnknown, 1));
  }
}

TEST_F(ScsiDeviceTest, PersistentQueueFullEndsAtTheTimeout) {
  Initiator& node = Open(1);
  node.host.paths[0].intercept = [](const Request&) { return Response{.status = 0x28}; };
  const Instant start = world.Now();
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kUnknown);
  EXPECT_EQ(world.Now() - start, kCommandTimeout);
  EXPECT_LT(node.host.paths[0].requests.size(), 200);
}

TEST_F(ScsiDeviceTest, ShortReadIsNotASuccess) {
  Initiator& node = Open(1);
  node.host.paths[0].intercept = [](const Request&) { return Response{.data_in = Buffer(100)}; };
  Sector contents{};
  EXPECT_EQ(node.Run(node.device.Read(SectorNumber(0), contents)), IoStatus::kUnknown);
}

TEST_F(ScsiDeviceTest, ShortWriteIsNotASuccess) {
  Initiator& node = Open(1);
  node.host.paths[0].intercept = [](const Request&) { return Response{.residual_size = 512}; };
  EXPECT_EQ(node.Run(node.device.Write(SectorNumber(0), std::vector<uint8_t>(1024, 1))),
            IoStatus::kUnknown);
}

TEST_F(ScsiDeviceTest, ExclusiveOpenFailsOnADeviceInUseWithoutReservations) {
  target.has_aptpl = false;
  MockHost& host = target.AddHost(1);
  auto mounted_filesystem = std::make_shared<bool>();
  host.claim = mounted_filesystem;
  const auto open_exclusively = [&] {
    Initiator& tool =
        initiators.emplace_back(world, target, host, DeviceOptions{.is_exclusive = true});
    return tool.Run(tool.device.Open());
  };
  EXPECT_THAT(open_exclusively(), FailsWithCode(EBUSY));
  mounted_filesystem.reset();
  EXPECT_THAT(open_exclusively(), Succeeds());
  EXPECT_THAT(open_exclusively(), FailsWithCode(EBUSY));
}

TEST_F(ScsiDeviceTest, OverdueCommandsDoNotUseTheCallersBuffers) {
  Initiator& node = Open(1);
  node.host.paths[0].should_hold = IsAnyCommand;
  Sector buffer = MakeSector(1);
  EXPECT_EQ(node.Run(node.device.Write(SectorNumber(5), buffer)), IoStatus::kUnknown);
  EXPECT_EQ(node.Run(node.device.Read(SectorNumber(6), buffer)), IoStatus::kUnknown);
  buffer = MakeSector(2);
  target.Release(node.host.paths[0]);
  world.RunFor(1s);
  EXPECT_EQ(GetValue(SectorNumber(5)), 1);
  EXPECT_EQ(buffer, MakeSector(2));
  EXPECT_EQ(node.host.paths[0].CountRequests(kWriteOpcode), 1);
}

// Advances sector 0 from `value` to the next value.
IoStatus SendHeartbeat(Initiator& node, uint8_t value) {
  return node.Run(node.device.CompareAndWrite(SectorNumber(0), MakeSector(value),
                                              MakeSector(value + 1), Priority::kHeartbeat));
}

TEST_F(ScsiDeviceTest, HeartbeatPassesAFullQueue) {
  Initiator& node = Open(1);
  MockPath& path = node.host.paths[0];
  path.should_hold = IsPlainWrite;
  std::vector<std::shared_ptr<std::optional<IoStatus>>> results;
  for (SectorNumber sector(1); sector <= SectorNumber(200); ++sector) {
    results.push_back(node.StartWrite(
        sector, 1, sector <= SectorNumber(100) ? Priority::kData : Priority::kMetadata));
  }
  world.RunFor(1s);
  EXPECT_EQ(path.held_commands.size(), path.info.queue_depth - 2);
  const Instant start = world.Now();
  EXPECT_EQ(SendHeartbeat(node, 0), IoStatus::kOk);
  EXPECT_EQ(world.Now() - start, 1ms);

  target.Release(path);
  world.RunFor(100ms);
  EXPECT_THAT(results, testing::Each(testing::Pointee(IoStatus::kOk)));
}

TEST_F(ScsiDeviceTest, UnresponsivePathDelaysOneHeartbeat) {
  Initiator& node = Open(2, 1);
  node.host.paths[0].should_hold = IsAnyCommand;
  const Instant start = world.Now();
  for (uint8_t value = 0; value < 10; ++value) {
    EXPECT_EQ(SendHeartbeat(node, value), IoStatus::kOk);
  }
  EXPECT_LT(world.Now() - start, 4s);
}

TEST_F(ScsiDeviceTest, RefusedHeartbeatIsUnknownWhileAnEarlierCopyIsInFlight) {
  for (const Response& refusal : {MakeSense(0x3, 0x0C, 0), Response{.status = 0x18}}) {
    MockHost& host = target.AddHost(2);
    host.paths[1].info.is_optimized = false;
    Initiator& node = Open(host, 1);
    host.paths[0].should_hold = IsCompareAndWrite;
    host.paths[1].intercept = [refusal](const Request& request) {
      return IsCompareAndWrite(request) ? std::optional(refusal) : std::nullopt;
    };
    EXPECT_EQ(SendHeartbeat(node, 0), IoStatus::kUnknown);
  }
}

TEST_F(ScsiDeviceTest, SlowMediumErrorIsReportedOnManyPaths) {
  Initiator& node = Open(4);
  for (MockPath& path : node.host.paths) {
    path.latency = 5s;
    path.intercept = [](const Request& request) {
      return IsInquiry(request) ? std::nullopt : std::optional(MakeSense(0x3, 0x11, 0));
    };
  }
  Sector contents{};
  const Instant start = world.Now();
  EXPECT_EQ(node.Run(node.device.Read(SectorNumber(0), contents)), IoStatus::kFailed);
  EXPECT_LT(world.Now() - start, 6s);
}

TEST_F(ScsiDeviceTest, SlowPathReturnsToService) {
  Initiator& node = Open(1, 1);
  MockPath& path = node.host.paths[0];
  path.is_down = true;
  world.RunFor(5s);
  path.is_down = false;
  path.latency = 4s;
  world.RunFor(10s);
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kOk);
}

TEST_F(ScsiDeviceTest, ReadsFailOver) {
  Initiator& node = Open(3);
  node.host.paths[0].should_hold = IsAnyCommand;
  node.host.paths[1].is_down = true;
  for (int index = 0; index < 6; ++index) {
    Sector contents{};
    EXPECT_EQ(node.Run(node.device.Read(SectorNumber(0), contents)), IoStatus::kOk);
  }
  EXPECT_EQ(node.host.paths[0].CountRequests(kReadOpcode), 1);
}

TEST_F(ScsiDeviceTest, PrefersAnOptimizedPathUntilItIsNotReady) {
  MockHost& host = target.AddHost(2);
  host.paths[0].info.is_optimized = false;
  Initiator& node = Open(host, 1);
  EXPECT_EQ(node.Write(SectorNumber(0), 1), IoStatus::kOk);
  EXPECT_EQ(node.Write(SectorNumber(0), 1), IoStatus::kOk);
  EXPECT_EQ(host.paths[0].CountRequests(kWriteOpcode), 0);
  host.paths[1].intercept = [](const Request&) { return MakeSense(0x2, 0x04, 0x0B); };
  EXPECT_EQ(node.Write(SectorNumber(0), 2), IoStatus::kOk);
  EXPECT_EQ(host.paths[0].CountRequests(kWriteOpcode), 1);
}

TEST_F(ScsiDeviceTest, NeverUsesAPathToAnotherLun) {
  Initiator& node = Open(1, 1);
  MockPath& path = node.host.AddPath();
  path.lun_identifier = 2;
  world.RunFor(20s);
  node.host.paths[0].is_down = true;
  EXPECT_EQ(node.Write(SectorNumber(0), 1), IoStatus::kUnknown);
  EXPECT_EQ(node.Write(SectorNumber(0), 1), IoStatus::kUnknown);
  EXPECT_EQ(path.CountRequests(kWriteOpcode) + path.CountRequests(kReserveOutOpcode), 0);
}

// Maps the LUN `identifier` to `path`. The next command other than INQUIRY gets a unit attention.
void RemapLun(MockPath& path, uint8_t identifier) {
  path.lun_identifier = identifier;
  path.requests.clear();
  path.intercept = [is_pending = true](const Request& request) mutable {
    // REPORTED LUNS DATA HAS CHANGED
    return !IsInquiry(request) && std::exchange(is_pending, false)
               ? std::optional(MakeSense(0x6, 0x3F, 0x0E))
               : std::nullopt;
  };
}

TEST_F(ScsiDeviceTest, StopsAtUnitAttentionOfRemappedLunUntilItReturns) {
  Initiator& node = Open(1, 1);
  MockPath& path = node.host.paths[0];
  RemapLun(path, 2);
  EXPECT_EQ(node.Write(SectorNumber(1), 7), IoStatus::kUnknown);
  Sector contents{};
  EXPECT_EQ(node.Run(node.device.Read(SectorNumber(1), contents)), IoStatus::kUnknown);
  EXPECT_EQ(GetValue(SectorNumber(1)), 0);
  EXPECT_EQ(std::ranges::count_if(path.requests, std::not_fn(IsInquiry)), 1);

  RemapLun(path, 1);
  EXPECT_EQ(node.Write(SectorNumber(1), 7), IoStatus::kOk);
}

TEST_F(ScsiDeviceTest, FailsOverFromRemappedPath) {
  Initiator& node = Open(2, 1);
  RemapLun(node.host.paths[0], 2);
  for (SectorNumber sector(0); sector < SectorNumber(10); ++sector) {
    EXPECT_EQ(node.Write(sector, 1), IoStatus::kOk);
  }
  EXPECT_EQ(node.host.paths[0].CountRequests(kWriteOpcode), 1);
  EXPECT_EQ(node.host.paths[1].CountRequests(kWriteOpcode), 10);
}

TEST_F(ScsiDeviceTest, DoesNotAcknowledgeWriteInFlightAtRemapping) {
  Initiator& node = Open(1, 1);
  RemapLun(node.host.paths[0], 2);
  const auto first = node.StartWrite(SectorNumber(1), 1);
  const auto second = node.StartWrite(SectorNumber(2), 1);
  world.RunFor(2 * kCommandTimeout);
  ASSERT_EQ(GetValue(SectorNumber(1)) + GetValue(SectorNumber(2)), 1)
      << "the other LUN executed one write";
  EXPECT_EQ(*first, IoStatus::kUnknown);
  EXPECT_EQ(*second, IoStatus::kUnknown);
}

TEST_F(ScsiDeviceTest, FindsRemappedLunWithoutUnitAttention) {
  Initiator& node = Open(1, 1);
  node.host.paths[0].lun_identifier = 2;
  world.RunFor(4100ms);
  EXPECT_EQ(node.Write(SectorNumber(1), 7), IoStatus::kUnknown);
  EXPECT_EQ(node.host.paths[0].CountRequests(kWriteOpcode), 0);
}

TEST_F(ScsiDeviceTest, DoesNotAcknowledgeWriteToALunThatWasRemappedWithoutUnitAttention) {
  Initiator& node = Open(1, 1);
  node.host.paths[0].lun_identifier = 2;
  EXPECT_EQ(node.Write(SectorNumber(1), 7), IoStatus::kUnknown);
  EXPECT_EQ(node.Write(SectorNumber(2), 7), IoStatus::kUnknown);
  EXPECT_EQ(node.host.paths[0].CountRequests(kWriteOpcode), 1);
}

TEST_F(ScsiDeviceTest, DoesNotAcknowledgeCompareAndWriteToARemappedCopyOfTheLun) {
  Initiator& node = Open(1, 1);
  node.host.paths[0].lun_identifier = 2;
  const Sector expected{};
  const Sector desired = MakeSector(7);
  EXPECT_EQ(node.Run(node.device.CompareAndWrite(SectorNumber(1), expected, desired)),
            IoStatus::kUnknown);
}

// Makes `path` lead to another LUN, which gives `response` to every transfer, or reads as zeros.
void RemapLunSilently(MockPath& path, std::optional<Response> response = std::nullopt) {
  path.lun_identifier = 2;
  path.intercept = [response](const Request& request) -> std::optional<Response> {
    if (IsInquiry(request)) {
      return std::nullopt;
    }
    return response.value_or(IsCompareAndWrite(request)
                                 ? MakeSense(0xE, 0x1D, 0)
                                 : Response{.data_in = Buffer(request.data_in_size)});
  };
}

class ScsiRemappingTest : public ScsiFixture {
 protected:
  // Returns a node that prefers the first of its two paths. Sector 1 has the value 7.
  Initiator& OpenNode() {
    MockHost& host = target.AddHost(2);
    host.paths[1].info.is_optimized = false;
    Initiator& node = Open(host, initiators.size() + 1);
    EXPECT_EQ(node.Write(SectorNumber(1), 7), IoStatus::kOk);
    return node;
  }
  // Returns the first byte of sector 1 from a read that runs while the test continues.
  auto StartRead(Initiator& node) {
    const auto read_value = [](ScsiDevice& device) -> Task<int> {
      Sector contents{};
      co_return co_await device.Read(SectorNumber(1), contents) == IoStatus::kOk ? contents[0] : -1;
    };
    return world.Start(node.process, read_value(node.device));
  }
};

TEST_F(ScsiRemappingTest, ReadIgnoresTheOtherLunsDataAndErrors) {
  for (const auto& response : {std::optional<Response>(), std::optional(MakeSense(0x5, 0x21, 0))}) {
    Initiator& node = OpenNode();
    RemapLunSilently(node.host.paths[0], response);
    EXPECT_EQ(node.ReadValue(SectorNumber(1)), 7);
  }
}

TEST_F(ScsiRemappingTest, LateReplyOfTheOtherLunIsIgnored) {
  Initiator& node = OpenNode();
  RemapLunSilently(node.host.paths[0]);
  node.host.paths[0].latency = 4s;
  node.host.paths[1].latency = 2s;
  EXPECT_EQ(node.ReadValue(SectorNumber(1)), 7);
}

TEST_F(ScsiRemappingTest, ReplyThatArrivesAfterTheMappingHasReturnedIsIgnored) {
  Initiator& node = OpenNode();
  MockPath& path = node.host.paths[0];
  RemapLunSilently(path);
  path.should_hold = IsRead;
  const auto value = StartRead(node);
  world.RunFor(1ms);
  const auto held_commands = std::exchange(path.held_commands, {});
  ASSERT_EQ(held_commands.size(), 1);
  path.should_hold = nullptr;
  node.host.paths[1].latency = 1s;
  StartRead(node);
  world.RunFor(100ms);
  path.lun_identifier = 1;
  path.intercept = nullptr;
  world.RunFor(2s);
  held_commands.front().callback({.data_in = Buffer(kSectorSize)});
  world.RunFor(5s);
  EXPECT_EQ(*value, 7);
}

TEST_F(ScsiRemappingTest, MiscompareOnTheOtherLunIsUnknown) {
  Initiator& node = OpenNode();
  RemapLunSilently(node.host.paths[0]);
  EXPECT_EQ(node.Run(node.device.CompareAndWrite(SectorNumber(1), MakeSector(7), MakeSector(8))),
            IoStatus::kUnknown);
}

TEST_F(ScsiRemappingTest, RefusalOfAWriteByTheOtherLunIsUnknown) {
  for (const Response& response :
       {MakeSense(0x5, 0x21, 0), MakeSense(0x7, 0x27, 0x07), Response{.status = 0x18}}) {
    Initiator& node = Open(1, initiators.size() + 1);
    RemapLunSilently(node.host.paths[0], response);
    EXPECT_EQ(node.Write(SectorNumber(1), 7), IoStatus::kUnknown);
  }
}

TEST_F(ScsiRemappingTest, ReadFailsOverIfItsIdentityCheckHasNoAnswer) {
  Initiator& node = OpenNode();
  node.host.paths[0].should_hold = IsInquiry;
  const Instant start = world.Now();
  EXPECT_EQ(node.ReadValue(SectorNumber(1)), 7);
  EXPECT_LT(world.Now() - start, 4s);
}

TEST_F(ScsiRemappingTest, ReadsSucceedIfEveryCommandTakesTenSeconds) {
  Initiator& node = OpenNode();
  node.host.paths[0].latency = node.host.paths[1].latency = 10s;
  std::vector<std::shared_ptr<std::optional<int>>> values;
  for (int index = 0; index < 10; ++index) {
    values.push_back(StartRead(node));
    world.RunFor(3s);
  }
  world.RunFor(30s);
  EXPECT_THAT(values, testing::Each(testing::Pointee(7)));
}

TEST_F(ScsiRemappingTest, ConcurrentReadsShareIdentityChecks) {
  Initiator& node = OpenNode();
  node.host.paths[0].requests.clear();
  for (int index = 0; index < 15; ++index) {
    StartRead(node);
  }
  world.RunFor(100ms);
  EXPECT_EQ(node.host.paths[0].CountRequests(kReadOpcode), 15);
  EXPECT_LE(std::ranges::count_if(node.host.paths[0].requests, IsInquiry), 2);
}

// Bug 1043.
TEST_F(ScsiRemappingTest, OpenBugReadAcceptsARemappingBetweenTwoIdentityChecks) {
  Initiator& node = OpenNode();
  MockPath& path = node.host.paths[0];
  RemapLunSilently(path);
  path.intercept = [&path, respond = path.intercept](const Request& request) {
    const bool is_remapped = path.lun_identifier == 2;
    if (request.cdb[0] == kReadOpcode) {
      path.lun_identifier = 1;
    }
    return is_remapped ? respond(request) : std::nullopt;
  };
  const std::optional<uint8_t> value = node.ReadValue(SectorNumber(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, 7), "value");
  EXPECT_EQ(value, 0);
}

// Bug 1043.
TEST_F(ScsiRemappingTest, OpenBugReadReportsTheOtherLunsMediumError) {
  Initiator& node = Open(1, 1);
  RemapLunSilently(node.host.paths[0], MakeSense(0x3, 0x11, 0));
  Sector contents{};
  const IoStatus status = node.Run(node.device.Read(SectorNumber(1), contents));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(status, IoStatus::kFailed), "status");
}

// Bug 704.
TEST_F(ScsiDeviceTest, OpenBugFirstWriteReachesALunThatWasRemappedWithoutUnitAttention) {
  Initiator& node = Open(1, 1);
  node.host.paths[0].lun_identifier = 2;
  ASSERT_NE(node.Write(SectorNumber(1), 7), IoStatus::kOk);
  const bool has_written = GetValue(SectorNumber(1)) == 7;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_written), "has_written");
}

TEST_F(ScsiDeviceTest, InKernelLioBackstoreFailsItsCheckAndOpensOnlyOnRequest) {
  target.model = "LIO-ORG disk";
  Initiator& node = initiators.emplace_back(world, target, target.AddHost(1));
  EXPECT_THAT(node.Run(node.device.Open()), FailsWithCode(ENOTSUP));

  Initiator& probe = initiators.emplace_back(world, target, target.AddHost(1),
                                             DeviceOptions{.allows_atomicity_defect = true});
  ASSERT_THAT(probe.Run(probe.device.Open()), Succeeds());
  EXPECT_EQ(probe.device.GetChecks().front().severity, ProbeCheck::Severity::kFailed);
  EXPECT_EQ(probe.device.GetChecks().back().name, "compare-and-write support");

  target.model = "LIO-ORG TCMU device";
  EXPECT_EQ(Open(1).device.GetChecks().front().severity, ProbeCheck::Severity::kPassed);
}

TEST_F(ScsiDeviceTest, DrainOfEarlierProcessesNeedsTheClaimEveryPathAndReservations) {
  Initiator& node = Open(2);
  EXPECT_THAT(node.Drain(), Succeeds());
  EXPECT_THAT(Open(node.host).Drain(), FailsWithCode(EBUSY));
  node.host.paths[1].is_down = true;
  EXPECT_THAT(node.Drain(), FailsWithCode(ENOTSUP));
  target.has_aptpl = false;
  EXPECT_THAT(Open(1).Drain(), FailsWithCode(ENOTSUP));
}

TEST_F(ScsiDeviceTest, DrainWaitsForAnOverdueWrite) {
  Initiator& node = Open(1, 1);
  node.host.paths[0].should_hold = IsPlainWrite;
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kUnknown);
  EXPECT_FALSE(node.Drain());
  target.Release(node.host.paths[0]);
  EXPECT_THAT(node.Drain(), Succeeds());
}

TEST_F(ScsiDeviceTest, DrainNeedsAnAnswerOnThePathThatLostAWrite) {
  Initiator& node = Open(2, 1);
  MockPath& path = node.host.paths[0];
  path.is_down = true;
  EXPECT_NE(node.Write(SectorNumber(1), 1), node.Write(SectorNumber(2), 1));
  EXPECT_THAT(node.Drain(), FailsWithCode(ENOTSUP));
  node.host.paths[1].is_down = true;
  EXPECT_THAT(node.Drain(), FailsWithCode(ETIMEDOUT));
  path.is_down = false;
  EXPECT_THAT(node.Drain(), Succeeds());
}

TEST_F(ScsiDeviceTest, DrainRemembersAWriteOnARemovedPath) {
  Initiator& node = Open(2, 1);
  node.host.paths[0].is_down = true;
  EXPECT_NE(node.Write(SectorNumber(1), 1), node.Write(SectorNumber(2), 1));
  node.host.paths[0].is_listed = false;
  world.RunFor(10s);
  EXPECT_THAT(node.Drain(), FailsWithCode(ENOTSUP));
}

class ScsiFitnessTest : public ScsiFixture {
 protected:
  std::string GetOpenError() {
    Initiator initiator(world, target, host);
    const Status status = initiator.Run(initiator.device.Open());
    EXPECT_THAT(target.store.sectors, testing::IsEmpty());
    return status ? "" : status.error().ToString();
  }
  void AnswerOpcode(uint8_t opcode, const Response& response) {
    host.paths[0].intercept = [=](const Request& request) {
      return request.cdb[0] == opcode ? std::optional(response) : std::nullopt;
    };
  }

  MockHost& host = target.AddHost(1);
};

TEST_F(ScsiFitnessTest, AcceptsAFitLunWithoutWriting) {
  EXPECT_EQ(GetOpenError(), "");
  EXPECT_THAT(target.ListKeys(), testing::IsEmpty());
}

TEST_F(ScsiFitnessTest, Refuses4KnSectors) {
  target.sector_size = 4096;
  EXPECT_THAT(GetOpenError(), HasSubstr("sector size is 4096"));
}

TEST_F(ScsiFitnessTest, RefusesAVolatileCacheWithoutFua) {
  target.has_fua = false;
  EXPECT_THAT(GetOpenError(), HasSubstr("volatile write cache"));
}

TEST_F(ScsiFitnessTest, RefusesAMissingOrUnconditionalCompareAndWrite) {
  AnswerOpcode(kCompareAndWriteOpcode, MakeSense(0x5, 0x20, 0));
  EXPECT_THAT(GetOpenError(), HasSubstr("rejects COMPARE AND WRITE"));
  AnswerOpcode(kCompareAndWriteOpcode, {});
  EXPECT_THAT(GetOpenError(), HasSubstr("although the contents differed"));
}

TEST_F(ScsiFitnessTest, RecognizesLioUnderAnotherVendorString) {
  target.designator_prefix = 0x6001405A;
  EXPECT_THAT(GetOpenError(), HasSubstr("no longer atomic"));
  target.model = "MOCK    TCMU device";
  EXPECT_EQ(GetOpenError(), "");
}

TEST_F(ScsiFitnessTest, RefusesAMapOfTwoLuns) {
  host.AddPath().lun_identifier = 2;
  EXPECT_THAT(GetOpenError(), HasSubstr("another LUN"));
}

TEST_F(ScsiFitnessTest, RegisterRunsTheCheckThatAReservationPrevented) {
  Open(1, 1);
  EXPECT_EQ(GetOpenError(), "");
  EXPECT_EQ(host.paths[0].CountRequests(kCompareAndWriteOpcode), 0);
  Initiator& node = Open(host);
  EXPECT_TRUE(node.device.IsUnverified());
  AnswerOpcode(kCompareAndWriteOpcode, MakeSense(0x5, 0x20, 0));
  EXPECT_THAT(node.Register(2), FailsWithCode(ENOTSUP));
}

TEST_F(ScsiFitnessTest, UnmappedLunIsNotALunWithoutReservations) {
  // LOGICAL UNIT NOT SUPPORTED has the sense key of an unsupported command.
  AnswerOpcode(kReserveInOpcode, MakeSense(0x5, 0x25, 0));
  EXPECT_THAT(GetOpenError(), HasSubstr("REPORT CAPABILITIES failed"));
}

TEST_F(ScsiFitnessTest, WarnsOfAnArrayThatNeedsExplicitFailover) {
  target.alua_support = 3;
  EXPECT_EQ(Open(2).device.GetChecks().front().severity, ProbeCheck::Severity::kPassed);
  target.alua_support = 2;
  EXPECT_EQ(Open(2).device.GetChecks().front().severity, ProbeCheck::Severity::kWarning);
}

TEST_F(ScsiFitnessTest, WarnsOfThinProvisioning) {
  EXPECT_EQ(Open(1).GetSeverity("provisioning"), ProbeCheck::Severity::kPassed);
  target.is_thin = true;
  EXPECT_EQ(Open(1).GetSeverity("provisioning"), ProbeCheck::Severity::kWarning);
}

TEST_F(ScsiFitnessTest, IncompleteReservationsAreNotUsed) {
  AnswerOpcode(kReserveOutOpcode, MakeSense(0x5, 0x24, 0));
  EXPECT_FALSE(Open(host).device.HasReservations());
  target.has_aptpl = false;
  EXPECT_FALSE(Open(1).device.HasReservations());
}

}  // namespace
}  // namespace diskbound::scsi
