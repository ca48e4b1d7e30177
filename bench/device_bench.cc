// Measures a disk server and its client without the filesystem. Each client is a thread with its
// own event loop and connection. It overwrites the LUN, and checks everything that it reads.
//
//   cmake --build build --target device_bench
//   build/device_bench tcp://127.0.0.1:7000 --workload tile --clients 64 --depth 4

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstring>
#include <deque>
#include <thread>

#include "device/admission_device.h"
#include "device/open_device.h"
#include "testing/disk_server/control_client.h"

namespace diskbound {
namespace {

constexpr size_t kTileSize = 32 << 10;
constexpr size_t kCawsPerTile = 6;
constexpr size_t kReadsPerCaw = 3;
constexpr uint64_t kSectorsPerTransfer = kMaxTransferSize / kSectorSize;

struct Options {
  std::string location;
  std::string workload = "tile";
  size_t client_count = 1;
  size_t depth = 1;
  uint64_t span_mib = 64;
  double seconds = 3;
  uint64_t pause_us = 0;
  bool uses_admission = false;
};

// One serial sequence of commands, in its own range of the LUN.
class Stream {
 public:
  Stream(const Options& options, EventLoop& loop, BlockDevice& device, size_t index)
      : options_(options),
        loop_(loop),
        device_(device),
        first_sector_(index * (options.span_mib + 1) * kSectorsPerTransfer) {}

  Task<> Run(Instant end_time, std::vector<Duration>& latencies) {
    latencies_ = &latencies;
    std::ranges::generate(data_, [this] { return loop_.GenerateRandom(); });
    CHECK(co_await device_.Read(first_sector_, record_) == IoStatus::kOk);
    for (uint64_t iteration = 0; loop_.Now() < end_time; ++iteration) {
      if (options_.workload == "tile") {
        co_await PublishTile(iteration);
      } else if (options_.workload == "caw") {
        co_await UpdateRecord();
      } else if (options_.workload == "read") {
        co_await ReadRecord();
      } else {
        co_await WriteData(iteration, kMaxTransferSize);
      }
    }
    if (last_sector_ != SectorNumber(0)) {
      std::vector<uint8_t> stored(last_size_);
      CHECK(co_await device_.Read(last_sector_, stored) == IoStatus::kOk);
      CHECK(std::memcmp(stored.data(), data_.data(), last_size_) == 0);
    }
  }

 private:
  Task<> Measure(Task<IoStatus> command) {
    if (options_.pause_us > 0) {
      co_await loop_.Sleep(Duration(loop_.GenerateRandom(options_.pause_us * 1000)));
    }
    const Instant start_time = loop_.Now();
    CHECK(co_await command == IoStatus::kOk);
    latencies_->push_back(loop_.Now() - start_time);
  }

  Task<> ReadRecord() {
    Sector stored;
    co_await Measure(device_.Read(first_sector_, stored));
    CHECK(stored == record_);
  }

  Task<> UpdateRecord() {
    const Sector expected = record_;
    record_[loop_.GenerateRandom(kSectorSize)] += 1;
    co_await Measure(device_.CompareAndWrite(first_sector_, expected, record_));
  }

  Task<> WriteData(uint64_t iteration, size_t size) {
    last_size_ = size;
    last_sector_ = first_sector_ + kSectorsPerTransfer +
                   iteration * size % (options_.span_mib << 20) / kSectorSize;
    std::memcpy(data_.data(), &iteration, sizeof(iteration));
    co_await Measure(device_.Write(last_sector_, std::span(data_).first(size), Priority::kData));
  }

  Task<> PublishTile(uint64_t iteration) {
    co_await WriteData(iteration, kTileSize);
    for (size_t caw_index = 0; caw_index < kCawsPerTile; ++caw_index) {
      for (size_t read_index = 0; read_index < kReadsPerCaw; ++read_index) {
        co_await ReadRecord();
      }
      co_await UpdateRecord();
    }
  }

  const Options& options_;
  EventLoop& loop_;
  BlockDevice& device_;
  const SectorNumber first_sector_;
  std::vector<Duration>* latencies_ = nullptr;
  Sector record_{};
  std::vector<uint8_t> data_ =
      std::vector<uint8_t>(options_.workload == "bulk" ? kMaxTransferSize : kTileSize);
  SectorNumber last_sector_;
  size_t last_size_ = 0;
};

template <typename T>
T GetValueOrExit(Result<T> result) {
  if (!result) {
    fmt::print(stderr, "device_bench: {}\n", result.error().ToString());
    std::_Exit(1);
  }
  return std::move(*result);
}

void RunClient(const Options& options, size_t index, std::vector<Duration>& latencies) {
  EventLoop loop;
  const auto device = GetValueOrExit(loop.Run(OpenDevice(
      loop, {.location = options.location, .initiator_name = fmt::format("bench-{}", index)})));
  AdmissionDevice admission(loop, *device);
  const Instant end_time = loop.Now() + Duration(std::llround(options.seconds * 1e9));
  std::deque<Stream> streams;
  std::vector<Task<>> tasks;
  while (streams.size() < options.depth) {
    streams.emplace_back(options, loop, options.uses_admission ? admission : *device,
                         index * options.depth + streams.size());
    tasks.push_back(streams.back().Run(end_time, latencies));
  }
  loop.Run(WhenAll(std::move(tasks)));
}

void RunBenchmark(const Options& options) {
  std::vector<std::vector<Duration>> client_latencies(options.client_count);
  const auto before = GetValueOrExit(disk_server::FetchCounters(options.location));
  std::vector<std::jthread> threads;
  threads.reserve(options.client_count);
  for (std::vector<Duration>& latencies : client_latencies) {
    threads.emplace_back(RunClient, std::cref(options), threads.size(), std::ref(latencies));
  }
  threads.clear();
  const auto after = GetValueOrExit(disk_server::FetchCounters(options.location));
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const double cpu_us = (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1e6 +
                        usage.ru_utime.tv_usec + usage.ru_stime.tv_usec;

  std::vector<Duration> all;
  size_t min_count = SIZE_MAX;
  for (const std::vector<Duration>& latencies : client_latencies) {
    all.insert(all.end(), latencies.begin(), latencies.end());
    min_count = std::min(min_count, latencies.size());
  }
  std::ranges::sort(all);
  const double elapsed_ns = after.uptime_ns - before.uptime_ns;
  const auto get_percentile_us = [&](double rank) {
    return all.at(all.size() * rank).count() / 1e3;
  };
  fmt::print(
      "{} commands, {:.0f}/s, {:.2f} GB/s written, latency p50 {:.0f} us, p99 {:.0f} us, "
      "slowest client {:.2f} of the mean, client CPU {:.2f} us/command\n",
      all.size(), all.size() * 1e9 / elapsed_ns,
      (after.total.written_bytes - before.total.written_bytes) / elapsed_ns, get_percentile_us(0.5),
      get_percentile_us(0.99), 1.0 * min_count * options.client_count / all.size(),
      cpu_us / all.size());
}

}  // namespace
}  // namespace diskbound

int main(int argc, char** argv) try {
  diskbound::Options options;
  CLI::App application("Measures a disk server. Overwrites its LUN.", "device_bench");
  application.option_defaults()->always_capture_default();
  application.add_option("DEVICE", options.location, "tcp://HOST:PORT")->required();
  application
      .add_option("--workload", options.workload,
                  "tile: 18 reads, 6 CAWs and one 32 KiB write; bulk: 1 MiB writes")
      ->check(CLI::IsMember({"tile", "bulk", "read", "caw"}));
  application.add_option("--clients", options.client_count)->check(CLI::PositiveNumber);
  application.add_option("--depth", options.depth, "Serial streams per client")
      ->check(CLI::PositiveNumber);
  application.add_option("--span-mib", options.span_mib, "MiB that each stream overwrites in turn")
      ->check(CLI::PositiveNumber);
  application.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  application.add_option("--pause-us", options.pause_us,
                         "Random pause of up to this before each command; without it, the streams "
                         "of a client move in step and batch perfectly");
  application.add_flag("--admission", options.uses_admission, "Use admission control");
  CLI11_PARSE(application, argc, argv);
  diskbound::RunBenchmark(options);
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "device_bench: %s\n", exception.what());
  return 1;
}
