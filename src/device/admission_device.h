// Admission control: keeps the queue inside the LUN short while the LUN stays busy.
#pragma once

#include <array>
#include <map>

#include "base/synchronization.h"
#include "device/block_device.h"
#include "device/congestion_window.h"
#include "device/jitter_estimator.h"
#include "device/stall_detector.h"

namespace diskbound {

// Priority::kHeartbeat passes at once. Every other combination of priority and kind has its own
// window, so metadata never waits behind this node's data, and none closes entirely. Data backs off
// at 1.5 ms of queueing and metadata at 10 ms, which lets metadata displace data on a full LUN.
//
// A large read or write goes out in parts. A command that has waited 15 s while the device answered
// none of its class completes with kUnknown.
class AdmissionDevice final : public BlockDevice {
 public:
  AdmissionDevice(Runtime& runtime, BlockDevice& device);

  [[nodiscard]] uint64_t GetSectorCount() const override { return device_.GetSectorCount(); }
  [[nodiscard]] uint64_t GetLunId() const override { return device_.GetLunId(); }
  [[nodiscard]] Duration GetFailoverTimeout() const override {
    return device_.GetFailoverTimeout();
  }
  std::optional<Instant> FindStallStart(Duration max_retry_delay) override {
    return stalls_.FindStallStart(runtime_.Now(), max_retry_delay);
  }
  [[nodiscard]] uint32_t GetDeferredErrorCount() const override {
    return device_.GetDeferredErrorCount();
  }
  [[nodiscard]] uint32_t GetMaxUnmapSectorCount() const override {
    return device_.GetMaxUnmapSectorCount();
  }
  [[nodiscard]] UnmapGranularity GetUnmapGranularity() const override {
    return device_.GetUnmapGranularity();
  }
  Task<IoStatus> Execute(Command command) override;
  Task<Status> Drain() override { return device_.Drain(); }
  Task<Status> DrainOwnCommands() override { return device_.DrainOwnCommands(); }
  void RenewClientId() override { device_.RenewClientId(); }
  [[nodiscard]] bool HasReservations() const override { return device_.HasReservations(); }
  Task<Status> Register(uint64_t key) override { return device_.Register(key); }
  Task<Status> PreemptAndAbort(uint64_t victim_key) override {
    return device_.PreemptAndAbort(victim_key);
  }
  [[nodiscard]] bool CanRotateKey() const override { return device_.CanRotateKey(); }
  Task<Result<uint64_t>> RotateKey(uint64_t old_key, uint64_t new_key) override {
    return device_.RotateKey(old_key, new_key);
  }
  void ConfirmKeyRotation(uint64_t old_key) override { device_.ConfirmKeyRotation(old_key); }
  [[nodiscard]] bool MayBePreempting(uint64_t absent_key) const override {
    return device_.MayBePreempting(absent_key);
  }
  Task<Status> ResetLun(uint64_t absent_key, std::span<const uint64_t> other_keys) override {
    return device_.ResetLun(absent_key, other_keys);
  }

  // `bandwidth` is the LUN's measured one, in bytes per second. The window of the writes with
  // Priority::kData always allows an equal share of it. `node_count` must be positive.
  void SetClusterLoad(double bandwidth, size_t node_count);
  // The bytes of writes with Priority::kData that wait for their window.
  [[nodiscard]] size_t GetQueuedWriteSize() const { return data_writes_->queued_cost; }
  // Waits until a write with Priority::kData completes.
  WaitQueue::Awaiter WaitForWrite(Duration timeout) { return write_completed_.WaitFor(timeout); }

 private:
  struct CommandClass;

  // A command's position in a queue, and then its share of the window.
  struct Ticket : internal::ListHook {
    Ticket(Runtime& runtime, CommandClass& owner, size_t size);
    ~Ticket();

    CommandClass& command_class;
    size_t cost;
    bool is_admitted = false;
    WaitQueue admission;
  };

  struct CommandClass {
    CommandClass(size_t window_size, Duration delay_threshold)
        : window(window_size, delay_threshold) {}

    CongestionWindow window;
    JitterEstimator jitter;
    size_t cost_in_flight = 0;
    size_t queued_cost = 0;
    uint64_t answer_count = 0;
    // Queue 0 has the small commands and queue 1 the parts of bulk commands. They take turns, so
    // that a small command does not wait for a backlog of parts.
    std::array<internal::List<Ticket>, 2> queues;
    size_t next_queue_index = 0;
  };

  Task<IoStatus> SplitAndExecute(CommandClass& command_class, Command command, size_t part_size);
  Task<IoStatus> ExecutePart(CommandClass& command_class, Command command, bool is_bulk);
  static void AdmitWaiters(CommandClass& command_class);

  Runtime& runtime_;
  BlockDevice& device_;
  std::map<std::pair<Priority, Command::Kind>, CommandClass> classes_;
  CommandClass* data_writes_;
  WaitQueue write_completed_;
  StallDetector stalls_;
  size_t node_count_ = 1;
};

}  // namespace diskbound
