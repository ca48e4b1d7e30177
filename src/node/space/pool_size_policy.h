// How many unreserved blocks a node keeps in its pool.
#pragma once

#include "node/space/reserves.h"
#include "node/space/space_summary.h"

namespace diskbound {

// The target follows the node's allocation rate, up to its share of the volume's free blocks.
class PoolSizePolicy {
 public:
  explicit PoolSizePolicy(uint32_t pool_record_count)
      : max_demand_size_(pool_record_count * kBlocksPerGroup / 2) {}

  // The number of unreserved blocks that a refill aims for.
  [[nodiscard]] uint64_t GetTargetSize() const {
    return kNodeReserveSize + std::min(demand_size_, share_size_);
  }
  // A background refill starts below this number of unreserved blocks.
  [[nodiscard]] uint64_t GetLowWatermark() const {
    return (kNodeReserveSize + GetTargetSize()) / 2;
  }
  [[nodiscard]] uint64_t GetShareSize() const { return share_size_; }
  [[nodiscard]] bool IsNodeIdle() const { return idle_heartbeat_count_ >= kMinIdleHeartbeatCount; }

  // Call when a reservation has to wait for a refill.
  void RecordWait() {
    demand_size_ = std::min(std::max(demand_size_ * 2, kIdlePoolSize), max_demand_size_);
  }
  // `taken_count` is the number of blocks taken since the previous heartbeat.
  void RecordHeartbeat(uint64_t taken_count) {
    if (taken_count < demand_size_ / 2) {
      demand_size_ = std::max(kIdlePoolSize, demand_size_ / 2);
    }
    idle_heartbeat_count_ = taken_count > 0 ? 0 : idle_heartbeat_count_ + 1;
  }
  // The pools of `node_count` nodes together aim for at most a quarter of the available blocks.
  void UpdateShare(const SpaceSummary& summary, uint64_t node_count) {
    CHECK(node_count > 0);
    share_size_ = summary.available_block_count / (4 * node_count);
  }

 private:
  static constexpr uint64_t kIdlePoolSize = kBlocksPerGroup;
  static constexpr uint64_t kMinIdleHeartbeatCount = 2;

  const uint64_t max_demand_size_;
  // Doubles when a reservation has to wait, and halves after a heartbeat of low use.
  uint64_t demand_size_ = kIdlePoolSize;
  uint64_t share_size_ = 0;
  // The number of consecutive heartbeats without a taken block.
  uint64_t idle_heartbeat_count_ = 0;
};

}  // namespace diskbound
