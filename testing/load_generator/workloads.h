// The workloads of `diskbound bench`, described in docs/internals/benchmarks.md. Each adds its
// measurements to `report` and its failures to the Benchmark. An error result means invalid
// options.
#pragma once

#include "testing/load_generator/write_load.h"

namespace diskbound::bench {

struct PublishOptions {
  FileSetOptions tiles{.name = "tiles", .layout = Layout::kPyramid};
  WriteLoad load;
  // Threads that each list ten tile directories per second.
  size_t lister_count = 0;

  // Bytes per second. Zero disables ingest.
  uint64_t ingest_rate = 0;
  FileSetOptions scenes{.name = "scenes",
                        .mean_size = 64'000'000,
                        .is_size_fixed = true,
                        .retained_bytes = 1'000'000'000};
  // See WriteLoad::deleter_count.
  size_t scene_reader_count = 0;
  // Files per second. Zero disables scratch files.
  double scratch_rate = 0;
  FileSetOptions scratch{.name = "scratch", .mean_size = 256 << 10};

  std::vector<ScheduledFault> faults;
  Duration fault_period{};
};
Status RunPublish(Benchmark& benchmark, PublishOptions options, Json& report);

// Writes one set of files, then reads it back: the ingest, stream and populate workloads.
struct TransferWorkloadOptions {
  FileSetOptions files;
  WriteLoad load;
};
Status RunTransfer(Benchmark& benchmark, TransferWorkloadOptions options, Json& report);

// Populates a tree, then times the system calls of find, du and rm -rf on it.
Status RunTreeWalk(Benchmark& benchmark, TransferWorkloadOptions options, Json& report);

struct HotDirectoryOptions {
  uint64_t file_count = 40'000;
  uint64_t file_size = 0;
  size_t lister_count = 0;
};
Status RunHotDirectory(Benchmark& benchmark, HotDirectoryOptions options, Json& report);

struct NameRaceOptions {
  Duration duration = std::chrono::seconds(10);
};
Status RunNameRace(Benchmark& benchmark, NameRaceOptions options, Json& report);

// Two heartbeats of a volume with the default lease period.
inline constexpr Duration kDefaultSettleTime = std::chrono::seconds(2);

struct ChurnOptions {
  double used_percent = 95;
  // Bytes to write after the fill, as a multiple of the free space.
  double turnover_count = 10;
  uint64_t tile_size = 32 << 10;
  uint64_t scene_size = 8'000'000;
  // The scenes' share of the bytes.
  double scene_percent = 50;
  bool is_sparse = false;
  Duration settle_time = kDefaultSettleTime;
};
Status RunChurn(Benchmark& benchmark, ChurnOptions options, Json& report);

struct ExhaustOptions {
  uint64_t file_size = 64 << 20;
  bool keeps_files = false;
  bool is_sparse = false;
  Duration settle_time = kDefaultSettleTime;
};
Status RunExhaust(Benchmark& benchmark, ExhaustOptions options, Json& report);

struct LatencyOptions {
  uint64_t operation_count = 200;
  uint64_t file_size = 32 << 10;
};
Status RunLatency(Benchmark& benchmark, LatencyOptions options, Json& report);

}  // namespace diskbound::bench
