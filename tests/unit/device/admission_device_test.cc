#include "device/admission_device.h"

#include <gtest/gtest.h>

#include <deque>
#include <numeric>
#include <random>

#include "base/concurrency.h"
#include "support/timed_device.h"
#include "testing/simulator/world.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kBandwidth = TimedDevice::kBandwidth;

// One node's path to the LUN, which can add jitter of its own.
class DelayingPath final : public MemoryDevice {
 public:
  DelayingPath(Runtime& runtime, BlockDevice& lun)
      : MemoryDevice(0), runtime_(runtime), lun_(lun) {}

  Task<IoStatus> Execute(Command command) override {
    const IoStatus status = co_await lun_.Execute(command);
    if (jitter > 0ns) {
      co_await runtime_.Sleep(Duration(runtime_.GenerateRandom(jitter.count())));
    }
    co_return status;
  }

  Duration jitter{};

 private:
  Runtime& runtime_;
  BlockDevice& lun_;
};

// Each node is an AdmissionDevice on the one LUN.
class AdmissionLoadTest : public testing::Test {
 protected:
  struct Node {
    Node(Runtime& runtime, BlockDevice& lun) : path(runtime, lun), device(runtime, path) {}

    DelayingPath path;
    AdmissionDevice device;
    uint64_t byte_count = 0;
    bool is_stopped = false;
  };

  struct Measurement {
    double transfer_utilization = 0;
    double caw_utilization = 0;
    double min_share = 0;  // Of the mean of the running nodes.
    Duration heartbeat_p99{};
    Duration publish_p99{};
  };

  ~AdmissionLoadTest() override { process_.Crash(); }

  // Without an `interval`, the node always has `depth` commands waiting.
  void AddNodes(size_t node_count, size_t depth, Command command, Duration interval = {}) {
    for (size_t index = 0; index < node_count; ++index) {
      Node& node = nodes_.emplace_back(process_, lun_);
      for (size_t stream = 0; stream < depth; ++stream) {
        world_.Start(process_, Repeat(node, command, interval));
      }
    }
  }

  // Sends CAWs past admission control, `burst_size` at a time, as a Poisson process.
  Task<> SendCawBursts(double caws_per_second, int burst_size) {
    std::mt19937_64 random(1);
    std::exponential_distribution<double> seconds(caws_per_second / burst_size);
    while (true) {
      co_await process_.Sleep(std::chrono::duration_cast<Duration>(seconds(random) * 1s));
      for (int count = 0; count < burst_size; ++count) {
        lun_.queue.Enqueue(process_.Now(), kSectorSize, /*is_compare_and_write=*/true);
      }
    }
  }

  Measurement Measure(Duration warmup, Duration duration) {
    world_.RunFor(warmup);
    lun_.transfer_time = lun_.caw_time = {};
    for (Node& node : nodes_) {
      node.byte_count = 0;
    }
    const Instant end_time = process_.Now() + duration;
    const auto heartbeat_p99 = world_.Start(process_, MeasureP99(end_time, &Self::SendHeartbeat));
    const auto publish_p99 = world_.Start(process_, MeasureP99(end_time, &Self::PublishTile));
    world_.RunFor(duration);
    Measurement result{1.0 * lun_.transfer_time / duration, 1.0 * lun_.caw_time / duration};
    std::vector<double> counts;
    for (const Node& node : nodes_) {
      if (!node.is_stopped) {
        counts.push_back(node.byte_count);
      }
    }
    result.min_share =
        std::ranges::min(counts) * counts.size() / std::reduce(counts.begin(), counts.end());
    world_.RunUntil([&] { return *heartbeat_p99 && *publish_p99; }, 1min);
    result.heartbeat_p99 = heartbeat_p99->value();
    result.publish_p99 = publish_p99->value();
    fmt::print("bandwidth {:.3f}, CAW rate {:.3f}, share {:.2f}, p99 {:.1f} and {:.1f} ms\n",
               result.transfer_utilization, result.caw_utilization, result.min_share,
               result.heartbeat_p99 / 1.0ms, result.publish_p99 / 1.0ms);
    return result;
  }

  // 64 nodes take turns to write files of 64 MiB, at 3 GB/s in all. Returns the p99 of a file's
  // duration. The paths of the nodes whose index is a multiple of `node_interval` have `jitter`.
  Duration MeasureFileP99(size_t node_interval, Duration jitter) {
    AddNodes(64, 0, bulk_write_);
    for (size_t index = 0; index < nodes_.size(); ++index) {
      nodes_[index].path.jitter = index % node_interval == 0 ? jitter : 0ns;
      nodes_[index].device.SetClusterLoad(3e9, nodes_.size());
    }
    world_.Start(process_, SendCawBursts(5000, 2));
    std::vector<std::shared_ptr<std::optional<Duration>>> files;
    for (size_t index = 0; index < 5 * nodes_.size(); ++index) {
      files.push_back(world_.Start(process_, WriteFile(nodes_[index % nodes_.size()])));
      world_.RunFor(64 * kMaxTransferSize * 1ns / 3);
    }
    world_.RunFor(10s);
    // A node's first file includes the slow start.
    std::vector<Duration> durations;
    for (const auto& file : std::span(files).subspan(nodes_.size())) {
      durations.push_back(file->value());
    }
    std::ranges::sort(durations);
    return durations[durations.size() * 99 / 100];
  }

  std::vector<uint8_t> buffer_ = std::vector<uint8_t>(kMaxTransferSize);
  const Sector sector_{};
  const Command bulk_write_{
      .kind = Command::Kind::kWrite, .priority = Priority::kData, .source = buffer_};
  const Command caw_{
      .kind = Command::Kind::kCompareAndWrite, .source = sector_, .expected = sector_};
  World world_{1};
  SimulatedProcess& process_ = world_.StartProcess(world_.AddMachine());
  TimedDevice lun_{process_};
  std::deque<Node> nodes_;

 private:
  using Self = AdmissionLoadTest;

  Task<> Repeat(Node& node, Command command, Duration interval) {
    for (Instant due_time = process_.Now(); !node.is_stopped;) {
      due_time += Duration(process_.GenerateRandom(2 * interval.count() + 1));
      co_await process_.Sleep(std::max(due_time - process_.Now(), 0ns));
      co_await node.device.Execute(command);
      node.byte_count += command.GetSize();
    }
  }

  Task<Duration> WriteFile(Node& node) {
    const Instant start_time = process_.Now();
    std::vector<Task<IoStatus>> writes;
    std::generate_n(std::back_inserter(writes), 64,
                    [&] { return node.device.Execute(bulk_write_); });
    co_await WhenAll(std::move(writes));
    co_return process_.Now() - start_time;
  }

  Task<> SendHeartbeat() {
    co_await nodes_[0].device.CompareAndWrite(SectorNumber(0), sector_, sector_,
                                              Priority::kHeartbeat);
  }

  // One data write and 19 metadata commands, one after the other.
  Task<> PublishTile() {
    BlockDevice& device = nodes_[0].device;
    co_await device.Write(SectorNumber(0), std::span(buffer_).first(32 << 10), Priority::kData);
    for (int index = 0; index < 19; ++index) {
      co_await (index % 3 == 2
                    ? device.Execute(caw_)
                    : device.Read(SectorNumber(0), std::span(buffer_).first(kSectorSize)));
    }
  }

  Task<Duration> MeasureP99(Instant end_time, Task<> (Self::*operation)()) {
    std::vector<Duration> latencies;
    while (process_.Now() < end_time) {
      const Instant start_time = process_.Now();
      co_await (this->*operation)();
      latencies.push_back(process_.Now() - start_time);
    }
    std::ranges::sort(latencies);
    co_return latencies[latencies.size() * 99 / 100];
  }
};

TEST_F(AdmissionLoadTest, WithoutAdmissionTheSameLoadDelaysHeartbeats) {
  Command unlimited_write = bulk_write_;
  unlimited_write.priority = Priority::kHeartbeat;
  AddNodes(64, 16, unlimited_write);
  EXPECT_GT(Measure(1s, 2s).heartbeat_p99, 250ms);
}

TEST_F(AdmissionLoadTest, OverloadKeepsTheLunBusyAndTheQueueShort) {
  AddNodes(64, 16, bulk_write_);
  const Measurement result = Measure(1s, 10s);
  EXPECT_GT(result.transfer_utilization, 0.95);
  EXPECT_GT(result.min_share, 0.7);
  EXPECT_LT(result.heartbeat_p99, 5ms);
  EXPECT_LT(result.publish_p99, 80ms);
}

TEST_F(AdmissionLoadTest, OpenLoopIngestGetsItsRateBesideTiles) {
  AddNodes(64, 8, bulk_write_, 8 * 64 * kMaxTransferSize * 1ns / 3);  // 3 GB/s
  const Measurement result = Measure(1s, 10s);
  EXPECT_NEAR(result.transfer_utilization * kBandwidth, 3e9, 0.05e9);
  EXPECT_LT(result.publish_p99, 80ms);
}

TEST_F(AdmissionLoadTest, TwoHundredFiftySixNodesShareTheLun) {
  AddNodes(256, 2, bulk_write_);
  // A node has an estimate of the bandwidth only once heartbeats have reported traffic.
  for (const uint64_t estimated_bandwidth : {uint64_t{0}, kBandwidth}) {
    for (Node& node : nodes_) {
      node.device.SetClusterLoad(estimated_bandwidth, 256);
    }
    const Measurement result = Measure(2s, 5s);
    EXPECT_GT(result.transfer_utilization, 0.95);
    EXPECT_GT(result.min_share, 0.5);
    EXPECT_LT(result.heartbeat_p99, 20ms);
  }
}

TEST_F(AdmissionLoadTest, OneNodeFillsTheLunAtAnyLatency) {
  AddNodes(1, 64, bulk_write_);
  for (const Duration latency : {200us, 1000us, 5000us, 200us}) {
    lun_.latency = latency;
    const Measurement result = Measure(2s, 3s);
    EXPECT_GT(result.transfer_utilization, 0.95) << latency.count();
    EXPECT_LT(result.heartbeat_p99, 2 * latency + 4ms) << latency.count();
  }
}

// Bug 1904: the transfer time of one part is close to the delay threshold.
TEST_F(AdmissionLoadTest, OneNodeFillsASlowLunAfterASmallWrite) {
  lun_.queue.SetLimits(100 << 20, 0);
  AddNodes(1, 0, bulk_write_);
  Node& node = nodes_.front();
  world_.Run(process_, node.device.Write(SectorNumber(0), sector_, Priority::kData));
  const Instant start_time = process_.Now();
  for (int index = 0; index < 20; ++index) {
    world_.Run(process_, node.device.Execute(bulk_write_));
    world_.Run(process_, node.device.Write(SectorNumber(0), sector_, Priority::kData));
  }
  EXPECT_GT(1.0 * lun_.transfer_time / (process_.Now() - start_time), 0.75);
}

TEST_F(AdmissionLoadTest, NewNodeFillsAnIdleLunWithinThirtyRoundTrips) {
  AddNodes(1, 64, bulk_write_);
  EXPECT_GT(Measure(30ms, 50ms).transfer_utilization, 0.9);
}

TEST_F(AdmissionLoadTest, ManyNodesFollowAChangeOfLatency) {
  AddNodes(64, 4, bulk_write_);
  for (const Duration latency : {1000us, 5000us, 200us}) {
    lun_.latency = latency;
    const Measurement result = Measure(2s, 3s);
    EXPECT_GT(result.transfer_utilization, 0.9) << latency.count();
    EXPECT_GT(result.min_share, 0.5) << latency.count();
    EXPECT_LT(result.heartbeat_p99, 2 * latency + 4ms) << latency.count();
  }
}

TEST_F(AdmissionLoadTest, NodesThatJoinOrLeaveABusyLunChangeOnlyTheShares) {
  for (const size_t node_count : {1, 1, 6, 56}) {
    AddNodes(node_count, 16, bulk_write_);
    const Measurement result = Measure(2s, 3s);
    EXPECT_GT(result.transfer_utilization, 0.95) << nodes_.size();
    EXPECT_GT(result.min_share, 0.5) << nodes_.size();
    EXPECT_LT(result.heartbeat_p99, 6ms) << nodes_.size();
  }
  for (size_t index = 1; index < nodes_.size(); ++index) {
    nodes_[index].is_stopped = true;
  }
  EXPECT_GT(Measure(1s, 1s).transfer_utilization, 0.95);
}

TEST_F(AdmissionLoadTest, JitterDoesNotCloseTheWindow) {
  lun_.jitter = 3ms;
  AddNodes(8, 16, bulk_write_);
  EXPECT_GT(Measure(1s, 3s).transfer_utilization, 0.9);
}

TEST_F(AdmissionLoadTest, JitterOfAllPathsDoesNotSlowDownFiles) {
  EXPECT_LT(MeasureFileP99(/*node_interval=*/1, /*jitter=*/2ms), 400ms);
}

TEST_F(AdmissionLoadTest, JitterOfSomePathsDoesNotSlowDownTheirFiles) {
  EXPECT_LT(MeasureFileP99(/*node_interval=*/8, /*jitter=*/6ms), 400ms);
}

TEST_F(AdmissionLoadTest, OverloadWithJitterKeepsHeartbeatsShort) {
  AddNodes(64, 4, bulk_write_);
  for (Node& node : nodes_) {
    node.path.jitter = 2ms;
    node.device.SetClusterLoad(kBandwidth, 64);
  }
  const Measurement result = Measure(3s, 3s);
  EXPECT_GT(result.transfer_utilization, 0.95);
  EXPECT_LT(result.heartbeat_p99, 30ms);
}

TEST_F(AdmissionLoadTest, BurstsOfCawsDoNotCloseTheDataWindows) {
  world_.Start(process_, SendCawBursts(15'000, 10));
  AddNodes(64, 4, bulk_write_);
  EXPECT_GT(Measure(3s, 3s).transfer_utilization, 0.85);
}

TEST_F(AdmissionLoadTest, BurstsOfCawsDoNotCloseTheDataWindowsOfASlowLun) {
  lun_.latency = 5ms;
  lun_.queue.SetLimits(kBandwidth, 10'000);
  world_.Start(process_, SendCawBursts(8'000, 10));
  AddNodes(64, 4, bulk_write_);
  EXPECT_GT(Measure(4s, 3s).transfer_utilization, 0.6);
}

TEST_F(AdmissionLoadTest, BandwidthSharesFillASlowLunBesideBurstsOfCaws) {
  lun_.latency = 5ms;
  lun_.queue.SetLimits(kBandwidth, 10'000);
  world_.Start(process_, SendCawBursts(8'000, 10));
  AddNodes(64, 4, bulk_write_);
  for (Node& node : nodes_) {
    node.device.SetClusterLoad(kBandwidth, 64);
  }
  const Measurement result = Measure(2s, 2s);
  EXPECT_GT(result.transfer_utilization, 0.93);
  EXPECT_LT(result.heartbeat_p99, 25ms);
}

TEST_F(AdmissionLoadTest, OverloadDoesNotMultiplyTheCommands) {
  lun_.queue.SetLimits(kBandwidth, 0, 30'000);
  AddNodes(64, 4, bulk_write_);
  EXPECT_GT(Measure(1s, 1s).transfer_utilization, 0.9);
}

TEST(CongestionWindowTest, NoiseRaisesTheThresholdOnlyDuringALongBacklog) {
  const auto measure_size = [](int periods_per_backlog) {
    CongestionWindow window(CongestionWindow::kMinSize, 1500us);
    Instant now = 1s;
    for (int period = 0; period < 1000; ++period) {
      const Instant send_time = now + (period % periods_per_backlog == 0 ? 1s : 0s);
      now = send_time + (period % 2 == 0 ? 5ms : 8ms);
      window.MarkLimiting();
      window.AddSample(kBlockSize, send_time, now);
    }
    return window.GetSize();
  };
  EXPECT_LT(measure_size(10), 1 << 20);
  EXPECT_GT(measure_size(1000), 4 << 20);
}

TEST_F(AdmissionLoadTest, MetadataOverloadStarvesNeitherHeartbeatsNorData) {
  AddNodes(64, 200, caw_);
  AddNodes(1, 4, bulk_write_);
  const Measurement result = Measure(2s, 5s);
  EXPECT_GT(result.caw_utilization, 0.95);
  EXPECT_LT(result.heartbeat_p99, 100ms);
  EXPECT_GT(nodes_.back().byte_count, 5 * kMaxTransferSize);
}

class AdmissionDeviceTest : public testing::Test {
 protected:
  ~AdmissionDeviceTest() override { process_.Crash(); }

  World world_{1};
  SimulatedProcess& process_ = world_.StartProcess(world_.AddMachine());
  MemoryDevice lun_{16 << 20};
  AdmissionDevice device_{process_, lun_};
  std::vector<uint8_t> data_ = std::vector<uint8_t>(kMaxTransferSize - kSectorSize);
};

TEST_F(AdmissionDeviceTest, PartsCoverTheWholeCommand) {
  std::ranges::generate(data_, [&] { return process_.GenerateRandom(); });
  ASSERT_EQ(world_.Run(process_, device_.Write(SectorNumber(7), data_, Priority::kData)),
            IoStatus::kOk);
  std::vector<uint8_t> stored(data_.size());
  ASSERT_EQ(world_.Run(process_, lun_.Read(SectorNumber(7), stored)), IoStatus::kOk);
  EXPECT_EQ(stored, data_);
  std::ranges::fill(stored, 0);
  ASSERT_EQ(world_.Run(process_, device_.Read(SectorNumber(7), stored, Priority::kData)),
            IoStatus::kOk);
  EXPECT_EQ(stored, data_);
}

TEST_F(AdmissionDeviceTest, StatusOfPartsPromisesNoMoreThanIsKnown) {
  using enum IoStatus;
  const auto write = [&](IoStatus first_status, IoStatus other_status) {
    lun_.intercept = [=](const Command& part) {
      return part.sector == SectorNumber(0) ? first_status : other_status;
    };
    return world_.Run(process_, device_.Write(SectorNumber(0), data_, Priority::kData));
  };
  EXPECT_EQ(write(kReservationConflict, kReservationConflict), kReservationConflict);
  EXPECT_EQ(write(kOk, kReservationConflict), kUnknown);
  EXPECT_EQ(write(kFailed, kUnknown), kUnknown);
  EXPECT_EQ(write(kOk, kFailed), kFailed);
  EXPECT_EQ(write(kOk, kNoSpace), kNoSpace);
  EXPECT_EQ(write(kNoSpace, kFailed), kFailed);
}

TEST_F(AdmissionDeviceTest, CommandsBehindAnUnresponsiveDeviceTimeOut) {
  TimedDevice unresponsive_lun(process_);
  unresponsive_lun.latency = 1h;
  AdmissionDevice device(process_, unresponsive_lun);
  world_.Start(process_, device.Write(SectorNumber(0), data_, Priority::kData));
  const auto status = world_.Start(process_, device.Write(SectorNumber(0), data_, Priority::kData));
  world_.RunFor(16s);
  EXPECT_EQ(*status, IoStatus::kUnknown);
  process_.Crash();
}

}  // namespace
}  // namespace diskbound
