#include "device/rate_probe.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "base/concurrency.h"

namespace diskbound {
namespace {

using CommandSender = absl::FunctionRef<Task<IoStatus>()>;

// Keeps `queue_depth` commands in flight for `duration`, and returns their rate.
Task<std::optional<double>> MeasureRate(Runtime& runtime, CommandSender send, size_t queue_depth,
                                        Duration duration) {
  const Instant start = runtime.Now();
  uint64_t command_count = 0;
  bool has_failed = false;
  const auto run_sender = [&]() -> Task<> {
    do {
      const IoStatus status = co_await send();
      has_failed |= status != IoStatus::kOk;
      ++command_count;
    } while (!has_failed && runtime.Now() - start < duration);
  };
  std::vector<Task<>> senders;
  senders.reserve(queue_depth);
  while (senders.size() < queue_depth) {
    senders.push_back(run_sender());
  }
  co_await WhenAll(std::move(senders));
  const std::chrono::duration<double> elapsed_time = runtime.Now() - start;
  co_return has_failed ? std::nullopt
                       : std::optional(static_cast<double>(command_count) / elapsed_time.count());
}

// Raises the queue depth in steps, so that a slow LUN never gets a queue that delays heartbeats.
Task<std::optional<double>> MeasurePeakRate(Runtime& runtime, CommandSender send) {
  constexpr size_t kMaxQueueDepth = 256;
  constexpr size_t kDepthFactor = 4;
  constexpr Duration kStepDuration = std::chrono::milliseconds(50);
  constexpr double kMaxLatencySeconds = 0.05;
  double peak_rate = 0;
  for (size_t queue_depth = 1; queue_depth <= kMaxQueueDepth; queue_depth *= kDepthFactor) {
    const std::optional<double> rate =
        co_await MeasureRate(runtime, send, queue_depth, kStepDuration);
    if (!rate) {
      co_return std::nullopt;
    }
    peak_rate = std::max(peak_rate, *rate);
    if (static_cast<double>(queue_depth) / *rate > kMaxLatencySeconds) {
      break;
    }
  }
  co_return peak_rate;
}

}  // namespace

double LunRates::GetTileRate() const {
  // Of a saturated LUN; see journal/limited-profile.md. A compare-and-write counts as two commands.
  constexpr double kCawsPerTile = 5;
  constexpr double kCommandsPerTile = 50;
  return std::min(caw_rate / kCawsPerTile, read_rate / kCommandsPerTile);
}

Task<std::optional<LunRates>> MeasureRates(Runtime& runtime, BlockDevice& device,
                                           SectorNumber sector) {
  Sector contents{};
  const std::optional<double> read_rate =
      co_await MeasurePeakRate(runtime, [&]() -> Task<IoStatus> {
        Sector current{};
        const IoStatus status = co_await device.Read(sector, current);
        contents = current;
        co_return status;
      });
  if (!read_rate) {
    co_return std::nullopt;
  }
  const std::optional<double> caw_rate = co_await MeasurePeakRate(
      runtime, [&] { return device.CompareAndWrite(sector, contents, contents); });
  co_return caw_rate ? std::optional(LunRates{*read_rate, *caw_rate}) : std::nullopt;
}

}  // namespace diskbound
