// A LUN in virtual time, with the disk server's timing model. All nodes share one instance.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "base/synchronization.h"
#include "bench/lab_load/block_store.h"
#include "testing/disk_server/service_queue.h"

namespace diskbound::lab_load {

struct CommandCounts {
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  uint64_t caw_count = 0;
  // The remaining counts are parts of `caw_count`.
  uint64_t intent_count = 0;
  uint64_t miscompare_count = 0;
  uint64_t transfer_size = 0;
};

struct LunStatistics {
  CommandCounts total;
  // By the type of the record in the command's first sector.
  std::map<std::string_view, CommandCounts> counts_by_record;
  // By CallContext::label and that type.
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, CommandCounts> counts_by_call;
  // The intents on leaves that replace an intent of the same incarnation.
  uint64_t repeated_leaf_intent_count = 0;
  Duration latency_sum{};
  Duration transfer_time{};
  Duration caw_time{};
  std::vector<Duration> heartbeat_latencies;
};

class VirtualLun final : public BlockDevice {
 public:
  VirtualLun(Runtime& runtime, uint64_t size) : runtime_(runtime), size_(size) {}

  // `bandwidth` and `caw_rate` are as in ServiceQueue::SetLimits.
  void SetProfile(Duration latency, uint64_t bandwidth, uint64_t caw_rate,
                  uint64_t command_rate = 0) {
    latency_ = latency;
    queue_.SetLimits(bandwidth, caw_rate, command_rate);
  }
  // No command that starts after this call is served until `duration` has passed.
  void Stall(Duration duration) { stall_end_time_ = runtime_.Now() + duration; }
  // Lets the statistics tell records from other sectors.
  void SetVolumeKey(uint64_t volume_key) { volume_key_ = volume_key; }
  // What a thin LUN with pages of 1 MiB would have mapped for writes of more than one sector.
  [[nodiscard]] uint64_t GetMappedSize() const { return mapped_pages_.size() * kThinPageSize; }
  BlockStore& GetStore() { return store_; }
  LunStatistics TakeStatistics() { return std::exchange(statistics_, {}); }

  [[nodiscard]] uint64_t GetSectorCount() const override { return size_ / kSectorSize; }
  Task<IoStatus> Execute(Command command) override;
  Task<Status> Drain() override { co_return Status(); }
  [[nodiscard]] bool HasReservations() const override { return false; }
  Task<Status> Register(uint64_t /*key*/) override { co_return Status(); }
  Task<Status> PreemptAndAbort(uint64_t /*victim_key*/) override { co_return Status(); }

 private:
  static constexpr uint64_t kThinPageSize = 1 << 20;

  IoStatus ApplyCommand(const Command& command);
  void CountCommand(const Command& command, IoStatus status, std::string_view label);

  Runtime& runtime_;
  const uint64_t size_;
  BlockStore store_;
  absl::flat_hash_set<uint64_t> mapped_pages_;
  Duration latency_{};
  Instant stall_end_time_{};
  uint64_t volume_key_ = 0;
  LunStatistics statistics_;
  disk_server::ServiceQueue queue_;
};

// One node's connection to the LUN.
class VirtualLink final : public BlockDevice {
 public:
  VirtualLink(Runtime& runtime, BlockDevice& lun)
      : runtime_(runtime), lun_(lun), lost_commands_(runtime) {}

  // Delays each command by a uniformly distributed time up to `jitter`, and each read by another
  // one up to `read_jitter`.
  void SetJitter(Duration jitter, Duration read_jitter) {
    jitter_ = jitter;
    read_jitter_ = read_jitter;
  }
  // Commands that start after this call never complete.
  void Disconnect() { is_connected_ = false; }

  [[nodiscard]] uint64_t GetSectorCount() const override { return lun_.GetSectorCount(); }
  Task<IoStatus> Execute(Command command) override;
  Task<Status> Drain() override { return lun_.Drain(); }
  [[nodiscard]] bool HasReservations() const override { return false; }
  Task<Status> Register(uint64_t key) override { return lun_.Register(key); }
  Task<Status> PreemptAndAbort(uint64_t key) override { return lun_.PreemptAndAbort(key); }

 private:
  Task<IoStatus> ExecuteWithJitter(Command command);
  Task<IoStatus> WaitForever() {
    co_await lost_commands_.Wait();
    co_return IoStatus::kUnknown;
  }

  Runtime& runtime_;
  BlockDevice& lun_;
  Duration jitter_{};
  Duration read_jitter_{};
  bool is_connected_ = true;
  // Never notified.
  WaitQueue lost_commands_;
};

}  // namespace diskbound::lab_load
