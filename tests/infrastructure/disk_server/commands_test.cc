#include <numeric>
#include <thread>

#include "infrastructure/disk_server/server_fixture.h"

namespace diskbound {
namespace {

using enum IoStatus;

// The parameter tells whether the LUN is in a data directory.
class DiskCommandTest : public ServerFixture, public testing::WithParamInterface<bool> {
 protected:
  DiskCommandTest() {
    options_.data_directory = GetParam() ? directory_.GetPath() / "data" : "";
    StartServer();
  }

  // Runs `body` on `count` threads, each with its own connection.
  void RunClients(size_t count, const std::function<Task<>(BlockDevice&, size_t)>& body) {
    std::vector<std::jthread> threads;
    while (threads.size() < count) {
      threads.emplace_back([&, index = threads.size()] {
        EventLoop loop;
        const auto device =
            GetValue(loop.Run(OpenDevice(loop, {location_, std::to_string(index), kLongTimeout})));
        loop.Run(body(*device, index));
      });
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Stores, DiskCommandTest, testing::Bool(), [](const auto& parameter) {
  return parameter.param ? "DataDirectory" : "Memory";
});

TEST_P(DiskCommandTest, UnmapZeroesExactlyItsSectors) {
  BlockDevice& device = Connect("node");
  const auto unmap = [&](uint64_t sector, uint32_t count) {
    return loop_.Run(device.Execute({.kind = Command::Kind::kUnmap,
                                     .sector = SectorNumber(sector),
                                     .unmap_sector_count = count}));
  };
  std::vector<uint8_t> expected(kMaxTransferSize, 7);
  ASSERT_EQ(loop_.Run(device.Write(SectorNumber(0), expected)), kOk);
  ASSERT_EQ(unmap(100, 500), kOk);
  std::fill_n(&expected[100 * kSectorSize], 500 * kSectorSize, 0);
  ASSERT_EQ(Write(device, SectorNumber(300), 9), kOk);
  std::fill_n(&expected[300 * kSectorSize], kSectorSize, 9);
  EXPECT_EQ(unmap(0, device.GetMaxUnmapSectorCount() + 1), kFailed);
  EXPECT_EQ(unmap(kSectorCount - 1, 2), kFailed);
  if (GetParam()) {
    StartServer();
  }
  std::vector<uint8_t> actual(expected.size());
  ASSERT_EQ(loop_.Run(Connect("reader").Read(SectorNumber(0), actual)), kOk);
  EXPECT_TRUE(actual == expected);
}

TEST_P(DiskCommandTest, RandomTransfersMatchAModel) {
  BlockDevice& device = Connect("node");
  ASSERT_EQ(device.GetSectorCount(), kSectorCount);
  constexpr uint64_t kRangeSectorCount = 6000;
  constexpr SectorNumber kSegmentBoundary((uint64_t{16} << 40) / kSectorSize);
  std::mt19937_64 random(1);
  for (const SectorNumber base : {SectorNumber(0), kSegmentBoundary - kRangeSectorCount / 2,
                                  SectorNumber(kSectorCount - kRangeSectorCount)}) {
    std::vector<uint8_t> model(kRangeSectorCount * kSectorSize);
    for (int step = 0; step < 100; ++step) {
      const size_t count = 1 + random() % (step % 3 == 0 ? 2048 : 20);
      const size_t offset = random() % (kRangeSectorCount - count + 1);
      const auto range = std::span(model).subspan(offset * kSectorSize, count * kSectorSize);
      if (step % 2 == 0) {
        std::ranges::generate(range, std::ref(random));
        ASSERT_EQ(loop_.Run(device.Write(base + offset, range)), kOk);
      } else {
        std::vector<uint8_t> stored(range.size(), 0xEE);
        ASSERT_EQ(loop_.Run(device.Read(base + offset, stored)), kOk);
        ASSERT_TRUE(std::ranges::equal(stored, range)) << "sector " << base + offset;
      }
    }
  }
}

TEST_P(DiskCommandTest, PipelinedBulkTransfersExceedTheSocketBuffers) {
  BlockDevice& device = Connect("node");
  std::vector<std::vector<uint8_t>> sources;
  std::vector destinations(40, std::vector<uint8_t>(kMaxTransferSize));
  std::vector<Task<IoStatus>> writes;
  std::vector<Task<IoStatus>> reads;
  for (size_t index = 0; index < destinations.size(); ++index) {
    std::vector<uint8_t>& source = sources.emplace_back(kMaxTransferSize);
    std::iota(source.begin(), source.end(), index);
    writes.push_back(device.Write(SectorNumber(index * 2048), source));
    reads.push_back(device.Read(SectorNumber(index * 2048), destinations[index]));
  }
  EXPECT_THAT(loop_.Run(WhenAll(std::move(writes))), testing::Each(kOk));
  EXPECT_THAT(loop_.Run(WhenAll(std::move(reads))), testing::Each(kOk));
  EXPECT_TRUE(destinations == sources);
}

TEST_P(DiskCommandTest, CompareAndWriteComparesTheWholeSector) {
  BlockDevice& device = Connect("node");
  EXPECT_EQ(CompareAndWrite(device, SectorNumber(9), 0, 1), kOk);
  Sector almost_equal = MakeSector(1);
  almost_equal.back() = 2;
  EXPECT_EQ(loop_.Run(device.CompareAndWrite(SectorNumber(9), almost_equal, MakeSector(3))),
            kMiscompare);
  EXPECT_EQ(Read(device, SectorNumber(9)), 1);
  EXPECT_EQ(Read(device, SectorNumber(10)), 0);
}

TEST_P(DiskCommandTest, CommandsPastTheEndFailAndChangeNothing) {
  BlockDevice& device = Connect("node");
  const std::vector<uint8_t> two_sectors(2 * kSectorSize, 1);
  EXPECT_EQ(loop_.Run(device.Write(SectorNumber(kSectorCount - 1), two_sectors)), kFailed);
  EXPECT_EQ(loop_.Run(device.Write(SectorNumber(UINT64_MAX), two_sectors)), kFailed);
  EXPECT_EQ(CompareAndWrite(device, SectorNumber(kSectorCount), 0, 1), kFailed);
  EXPECT_EQ(Read(device, SectorNumber(kSectorCount - 1)), 0);
  EXPECT_EQ(Read(device, SectorNumber(0)), 0);
}

TEST_P(DiskCommandTest, ConcurrentIncrementsAreAtomicAndNeverTear) {
  constexpr size_t kClientCount = 5;
  constexpr int kIncrementCount = 50;
  const auto increment = [](BlockDevice& device, size_t /*index*/) -> Task<> {
    for (int count = 0; count < kIncrementCount;) {
      Sector current;
      EXPECT_EQ(co_await device.Read(SectorNumber(3), current), kOk);
      EXPECT_EQ(current, MakeSector(current[0]));
      const IoStatus status =
          co_await device.CompareAndWrite(SectorNumber(3), current, MakeSector(current[0] + 1));
      EXPECT_THAT(status, testing::AnyOf(kOk, kMiscompare));
      count += status == kMiscompare ? 0 : 1;
    }
  };
  RunClients(kClientCount, increment);
  EXPECT_EQ(Read(Connect("reader"), SectorNumber(3)), kClientCount * kIncrementCount);
}

// If a write could land between a CAW's comparison and its store, the CAW would erase it.
TEST_P(DiskCommandTest, CompareAndWriteIsAtomicAgainstPlainWrites) {
  std::atomic<bool> is_done = false;
  const auto race = [&](BlockDevice& device, size_t index) -> Task<> {
    Sector current;
    while (index > 0 && !is_done) {
      EXPECT_EQ(co_await device.Read(SectorNumber(3), current), kOk);
      co_await device.CompareAndWrite(SectorNumber(3), current, current);
    }
    for (int value = 0; index == 0 && value < 500; ++value) {
      EXPECT_EQ(
          co_await device.Write(SectorNumber(0), std::vector<uint8_t>(8 * kSectorSize, value)),
          kOk);
      EXPECT_EQ(co_await device.Read(SectorNumber(3), current), kOk);
      EXPECT_EQ(current, MakeSector(value));
    }
    is_done = true;
  };
  RunClients(3, race);
}

TEST_P(DiskCommandTest, CountersAreKeptPerInitiator) {
  BlockDevice& first = Connect("first");
  Write(first, SectorNumber(0), 1);
  CompareAndWrite(first, SectorNumber(0), 1, 2);
  CompareAndWrite(first, SectorNumber(0), 1, 3);
  Read(Connect("second"), SectorNumber(0));
  const auto report = GetValue(disk_server::FetchCounters(location_));
  using disk_server::Counters;
  EXPECT_EQ(report.initiators.at("first"),
            (Counters{.writes = 1, .caws = 2, .miscompares = 1, .written_bytes = 512}));
  EXPECT_EQ(report.initiators.at("second"), (Counters{.reads = 1, .read_bytes = 512}));
  EXPECT_EQ(report.total.reads + report.total.writes + report.total.caws, 4);
}

}  // namespace
}  // namespace diskbound
