// How many unreserved blocks a node keeps in its pool.
#pragma once

#include "node/space/reserves.h"
#include "node/space/space_summary.h"

namespace diskbound {

// Numbers of blocks.
struct TakenCounts {
  uint64_t total_count = 0;
  // For inodes, other metadata and small files.
  uint64_t small_file_count = 0;
};

// The target follows the node's allocation rate, up to its share of the volume's free blocks. It
// has one part that covers the duration of a refill, and a batch that makes refills rare.
class PoolSizePolicy {
 public:
  explicit PoolSizePolicy(uint32_t pool_record_count)
      : max_demand_size_(pool_record_count * kBlocksPerGroup / 2),
        max_batch_size_(pool_record_count * kBlocksPerGroup * 3 / 4) {}

  // The number of unreserved blocks that a refill aims for.
  [[nodiscard]] uint64_t GetTargetSize() const {
    return kNodeReserveSize + std::min(demand_size_ + GetBatchSize(), share_size_);
  }
  // A background refill starts below this number of unreserved blocks.
  [[nodiscard]] uint64_t GetLowWatermark() const {
    return kNodeReserveSize + std::max(std::min(demand_size_, share_size_) / 2,
                                       std::min(GetBatchSize(), share_size_) / 8);
  }
  // The part of the target that is expected to go to inodes and small files.
  [[nodiscard]] uint64_t GetSmallFileSize() const {
    return GetTargetSize() * recent_.small_file_count / std::max<uint64_t>(recent_.total_count, 1);
  }
  [[nodiscard]] uint64_t GetShareSize() const { return share_size_; }
  // The volume's available blocks at the last UpdateShare.
  [[nodiscard]] uint64_t GetAvailableCount() const { return available_count_; }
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
  // `taken` are the blocks taken in the last `interval_count` heartbeat intervals.
  void RecordAllocations(TakenCounts taken, double interval_count) {
    constexpr double kDecayIntervalCount = 8;
    const auto decay = [&](uint64_t count) {
      return static_cast<uint64_t>(static_cast<double>(count) /
                                   (1 + interval_count / kDecayIntervalCount));
    };
    recent_ = {decay(recent_.total_count) + taken.total_count,
               decay(recent_.small_file_count) + taken.small_file_count};
  }
  // The pools of `node_count` nodes together aim for at most a quarter of the available blocks.
  void UpdateShare(const SpaceSummary& summary, uint64_t node_count) {
    CHECK(node_count > 0);
    available_count_ = summary.available_block_count;
    share_size_ = available_count_ / (4 * node_count);
  }

 private:
  static constexpr uint64_t kIdlePoolSize = kBlocksPerGroup;
  static constexpr uint64_t kMinIdleHeartbeatCount = 2;

  [[nodiscard]] uint64_t GetBatchSize() const {
    return std::min(recent_.total_count, max_batch_size_);
  }

  const uint64_t max_demand_size_;
  const uint64_t max_batch_size_;
  // Exponentially decaying sums.
  TakenCounts recent_;
  // Doubles when a reservation has to wait, and halves after a heartbeat of low use.
  uint64_t demand_size_ = kIdlePoolSize;
  uint64_t available_count_ = 0;
  uint64_t share_size_ = 0;
  // The number of consecutive heartbeats without a taken block.
  uint64_t idle_heartbeat_count_ = 0;
};

}  // namespace diskbound
