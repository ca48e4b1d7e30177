// A formatted device, shared by every incarnation of one node. Callers read from it directly, and
// write through a WriteChannel.
#pragma once

#include <array>

#include "base/latency_histogram.h"
#include "base/task_group.h"
#include "device/block_device.h"
#include "device/jitter_estimator.h"
#include "format/superblock.h"
#include "node/volume/damage.h"
#include "node/volume/outage_tracker.h"
#include "node/volume/queueing_estimator.h"

namespace diskbound {

// A record that never holds an intent, with the image to compare against.
template <typename Body>
struct StoredRecord {
  Sector image{};
  Body value;
};

class Volume {
 public:
  // Never expires, and does not overflow in a sum.
  static constexpr Duration kNoIoTimeout = std::chrono::years(100);

  // `io_timeout` limits each wait for a device that does not answer. Its default is two lease
  // periods, or the device's failover timeout if that is longer.
  Volume(Runtime& runtime, BlockDevice& device, const Superblock& superblock,
         std::optional<Duration> io_timeout = std::nullopt);

  [[nodiscard]] Runtime& GetRuntime() const { return runtime_; }
  [[nodiscard]] BlockDevice& GetDevice() const { return device_; }
  [[nodiscard]] const Superblock& GetSuperblock() const { return superblock_; }
  [[nodiscard]] const Timing& GetTiming() const { return timing_; }
  // The recent duration of a one-sector command. Retry intervals are multiples of it.
  [[nodiscard]] Duration GetLatency() const { return latency_; }
  [[nodiscard]] Duration GetCawQueueingDelay() const {
    return caw_queueing_.GetDelay(caw_jitter_.GetJitter());
  }
  // The number of commands of Priority::kMetadata that calls of Filesystem have in flight.
  [[nodiscard]] size_t GetMetadataCommandCount() const { return metadata_command_count_; }
  // Whether compare-and-writes queue and this node is busy. A speculative command would then delay
  // other calls by more than it saves.
  [[nodiscard]] bool IsCongested() const {
    return GetCawQueueingDelay() * static_cast<int>(metadata_command_count_) >= latency_ / 2;
  }

  [[nodiscard]] Duration GetIoTimeout() const { return io_timeout_; }
  // The total time for which the device has not answered.
  [[nodiscard]] Duration GetOutageTime() const { return GetOutageTime(runtime_.Now()); }
  [[nodiscard]] Duration GetOutageTime(Instant now) const { return outages_.GetOutageTime(now); }
  // Likewise for each Command::Kind, whose commands can stall while others are answered.
  using StallTimes = std::array<Duration, 3>;
  [[nodiscard]] StallTimes GetStallTimes() const;

  struct CommandCounts {
    // A miscompare is no error.
    uint64_t error_count = 0;
    uint64_t byte_count = 0;
    LatencyHistogram latencies;
  };
  // By Command::Kind.
  [[nodiscard]] std::span<const CommandCounts> GetCommandCounts() const { return command_counts_; }

  // Owns the node's tasks that do not belong to one incarnation.
  TaskGroup& GetTasks() { return tasks_; }

  // Executes `command` once, and measures it.
  Task<IoStatus> Execute(Command command);

  // Retries for the I/O timeout while the device does not answer, then fails with kUnavailable.
  Task<Status> Read(SectorNumber sector, std::span<uint8_t> destination,
                    Priority priority = Priority::kMetadata);

  // Like Read, but fills each sector that the device refuses with zeros. Returns the indexes of
  // those sectors in `destination`, sorted.
  Task<Result<std::vector<size_t>>> ReadSectors(SectorNumber first_sector,
                                                std::span<Sector> destination,
                                                Priority priority = Priority::kMetadata);

  template <typename Body>
  [[nodiscard]] Result<Body> DecodePlainRecord(RecordAddress address, const Sector& image) const {
    const std::optional<RecordImage> record =
        DecodeRecord(image, superblock_.volume_key, address.sector);
    std::optional<Body> value = record ? DecodeBody<Body>(record->body) : std::nullopt;
    if (!value) {
      return ReportDamage(address.sector, "invalid record");
    }
    return std::move(*value);
  }

  template <typename Body>
  Task<Result<StoredRecord<Body>>> ReadPlainRecord(RecordAddress address) {
    StoredRecord<Body> record;
    CO_RETURN_IF_ERROR(co_await Read(address.sector, record.image));
    CO_ASSIGN_OR_RETURN(record.value, DecodePlainRecord<Body>(address, record.image));
    co_return record;
  }

  // Returns an image of `body` without an intent that has never been written before.
  [[nodiscard]] Sector MakePlainImage(RecordAddress address, Bytes body,
                                      CacheMark cache_mark = CacheMark::kNone,
                                      VersionTag tag = {}) const;

 private:
  Task<Status> ReadWithRetries(SectorNumber sector, std::span<uint8_t> destination,
                               Priority priority, bool reports_damage);

  Runtime& runtime_;
  BlockDevice& device_;
  const Superblock superblock_;
  const Timing timing_;
  const Duration io_timeout_;
  Duration latency_ = std::chrono::microseconds(500);
  QueueingEstimator caw_queueing_;
  JitterEstimator caw_jitter_;
  size_t metadata_command_count_ = 0;
  OutageTracker outages_;
  // By Command::Kind, without heartbeats and unmaps.
  std::array<OutageTracker, 3> stalls_;
  std::array<CommandCounts, 4> command_counts_;
  TaskGroup tasks_;
};

// Views a buffer of sectors as bytes.
inline std::span<uint8_t> AsBytes(std::span<Sector> sectors) {
  return {reinterpret_cast<uint8_t*>(sectors.data()), sectors.size() * kSectorSize};
}

}  // namespace diskbound
