#include "bench/lab_load/report.h"

namespace diskbound::lab_load {
namespace {

double GetMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

double GetPercentile(std::vector<Duration> latencies, size_t percent) {
  std::ranges::sort(latencies);
  return latencies.empty() ? 0 : GetMilliseconds(latencies[(latencies.size() - 1) * percent / 100]);
}

double GetRatio(auto numerator, auto denominator) {
  return denominator == 0 ? 0 : static_cast<double>(numerator) / static_cast<double>(denominator);
}

}  // namespace

void PrintSummary(const LoadStatistics& load, const LunStatistics& lun, double seconds,
                  uint64_t available_size, uint64_t inode_count) {
  std::vector<Duration> tiles(load.tile_latencies.size());
  std::ranges::transform(load.tile_latencies, tiles.begin(), &TileLatency::total);
  fmt::print(
      "tiles/s={:.0f} p50_ms={:.1f} p99_ms={:.1f} max_ms={:.0f} write_MB/s={:.0f} read_MB/s={:.0f} "
      "small_MB/s={:.0f} heartbeat_p50_ms={:.1f} heartbeat_p99_ms={:.1f} link={:.0f}% caw={:.0f}% "
      "free_GB={:.1f}",
      GetRatio(tiles.size(), seconds), GetPercentile(tiles, 50), GetPercentile(tiles, 99),
      GetPercentile(tiles, 100), GetRatio(load.scene_written_size, seconds * 1e6),
      GetRatio(load.scene_read_size, seconds * 1e6),
      GetRatio(load.small_file_transfer_size, seconds * 1e6),
      GetPercentile(lun.heartbeat_latencies, 50), GetPercentile(lun.heartbeat_latencies, 99),
      GetMilliseconds(lun.transfer_time) / seconds / 10,
      GetMilliseconds(lun.caw_time) / seconds / 10, GetRatio(available_size, 1e9));
  if (tiles.empty()) {
    fmt::print(" CAWs/GB={:.0f}", 1e9 * GetRatio(lun.total.caw_count, load.scene_written_size));
  } else {
    fmt::print(" CAWs/tile={:.2f} reads/tile={:.1f}", GetRatio(lun.total.caw_count, tiles.size()),
               GetRatio(lun.total.read_count, tiles.size()));
  }
  fmt::print(" unlinks/s={:.0f} inodes={} commands/s={:.0f} queue_depth={:.0f}",
             GetRatio(load.unlinked_tile_count, seconds), inode_count,
             GetRatio(lun.total.read_count + lun.total.write_count + lun.total.caw_count, seconds),
             GetMilliseconds(lun.latency_sum) / seconds / 1e3);
  if (!load.scene_latencies.empty()) {
    fmt::print(" scene_p50_ms={:.0f} scene_p99_ms={:.0f}", GetPercentile(load.scene_latencies, 50),
               GetPercentile(load.scene_latencies, 99));
  }
  if (!load.listing_latencies.empty()) {
    fmt::print(" listing_p50_ms={:.0f} listing_max_ms={:.0f}",
               GetPercentile(load.listing_latencies, 50),
               GetPercentile(load.listing_latencies, 100));
  }
  fmt::print("\n");
  std::fflush(stdout);
}

void PrintStepLatencies(std::vector<TileLatency> tiles) {
  if (tiles.empty()) {
    return;
  }
  std::ranges::sort(tiles, {}, &TileLatency::total);
  const auto print_mean_steps = [](std::span<const TileLatency> selected) {
    for (size_t step = 0; step < kStepNames.size(); ++step) {
      Duration sum{};
      for (const TileLatency& tile : selected) {
        sum += tile.steps[step];
      }
      fmt::print(" {}={:.1f}", kStepNames[step], GetRatio(GetMilliseconds(sum), selected.size()));
    }
    fmt::print("\n");
  };
  for (const size_t percent : {50, 99}) {
    const size_t center = (tiles.size() - 1) * percent / 100;
    const size_t radius = tiles.size() / 200;
    fmt::print("  p{}={:.1f}", percent, GetMilliseconds(tiles[center].total));
    print_mean_steps(std::span(tiles).subspan(center - radius, 2 * radius + 1));
  }
  // The percentiles move in steps of one round trip.
  Duration total{};
  for (const TileLatency& tile : tiles) {
    total += tile.total;
  }
  fmt::print("  mean={:.2f}", GetRatio(GetMilliseconds(total), tiles.size()));
  print_mean_steps(tiles);
}

void PrintAccounting(const LoadStatistics& load, const LunStatistics& lun, double seconds) {
  const bool has_tiles = !load.tile_latencies.empty();
  const bool has_scenes = load.scene_written_size > 0;
  const double divisor = has_tiles    ? static_cast<double>(load.tile_latencies.size())
                         : has_scenes ? GetRatio(load.scene_written_size, 1e9)
                                      : seconds;
  const auto print_row = [&](std::string_view call, std::string_view record,
                             const CommandCounts& counts) {
    constexpr double kMinPrintedCount = 0.005;
    if (GetRatio(counts.read_count + counts.write_count + counts.caw_count, divisor) >=
            kMinPrintedCount ||
        GetRatio(counts.transfer_size, divisor) >= 100) {
      fmt::print("  {:12}{:16}{:10.2f}{:10.2f}{:10.2f}{:12.1f}\n", call, record,
                 GetRatio(counts.read_count, divisor), GetRatio(counts.write_count, divisor),
                 GetRatio(counts.caw_count, divisor),
                 GetRatio(counts.transfer_size, divisor * 1e3));
    }
  };
  fmt::print("  per {:24}{:>10}{:>10}{:>10}{:>12}\n",
             has_tiles    ? "tile"
             : has_scenes ? "GB"
                          : "second",
             "reads", "writes", "CAWs", "kB");
  for (const auto& [key, counts] : std::map(lun.counts_by_call.begin(), lun.counts_by_call.end())) {
    print_row(key.first, key.second, counts);
  }
  print_row("all", "all", lun.total);
  if (const auto leaves = lun.counts_by_record.find("leaf"); leaves != lun.counts_by_record.end()) {
    fmt::print("  {:.1f}% of the intents on leaves replace one of the same node\n",
               100 * GetRatio(lun.repeated_leaf_intent_count, leaves->second.intent_count));
  }
}

void PrintCommandRates(const LunStatistics& lun, double seconds) {
  const auto print_row = [&](std::string_view name, const CommandCounts& counts) {
    fmt::print("  {:16}", name);
    for (const uint64_t count : {counts.read_count, counts.write_count, counts.caw_count,
                                 counts.intent_count, counts.miscompare_count}) {
      fmt::print("{:12.0f}", GetRatio(count, seconds));
    }
    fmt::print("\n");
  };
  fmt::print("  {:16}{:>12}{:>12}{:>12}{:>12}{:>12}\n", "per second", "reads", "writes", "CAWs",
             "intents", "miscompares");
  for (const auto& [name, counts] : lun.counts_by_record) {
    print_row(name, counts);
  }
  print_row("total", lun.total);
}

}  // namespace diskbound::lab_load
