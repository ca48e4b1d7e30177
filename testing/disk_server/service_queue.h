// The timing model of a LUN: one first-in, first-out queue with a command rate, a bandwidth and a
// CAW rate.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/runtime.h"

namespace diskbound::disk_server {

// A command occupies the controller, and then the link for its bytes. A compare-and-write occupies
// the controller twice as long, and finally the CAW engine. The three work in parallel, but no
// command leaves before one that arrived earlier. The queue only computes times, so it holds no
// commands and takes no lock.
class ServiceQueue {
 public:
  struct Schedule {
    Instant departure{};
    Duration transfer_time{};
    Duration caw_time{};
  };

  // Bytes, compare-and-writes and commands per second; 0 means no limit.
  void SetLimits(uint64_t bandwidth, uint64_t caw_rate, uint64_t command_rate = 0) {
    bandwidth_ = bandwidth;
    caw_rate_ = caw_rate;
    command_rate_ = command_rate;
  }
  [[nodiscard]] uint64_t GetBandwidth() const { return bandwidth_; }
  [[nodiscard]] uint64_t GetCawRate() const { return caw_rate_; }
  [[nodiscard]] uint64_t GetCommandRate() const { return command_rate_; }

  Schedule Enqueue(Instant arrival, uint64_t size, bool is_compare_and_write) {
    Schedule schedule{.transfer_time = GetServiceTime(size, bandwidth_),
                      .caw_time = GetServiceTime(is_compare_and_write ? 1 : 0, caw_rate_)};
    const Instant transfer_start = Occupy(
        controller_free_, arrival, GetServiceTime(is_compare_and_write ? 2 : 1, command_rate_));
    const Instant transfer_end = Occupy(link_free_, transfer_start, schedule.transfer_time);
    schedule.departure = Occupy(caw_engine_free_, transfer_end, schedule.caw_time);
    return schedule;
  }

 private:
  static Duration GetServiceTime(uint64_t amount, uint64_t rate) {
    return Duration(rate == 0 || amount == 0 ? 0 : (amount * std::nano::den - 1) / rate + 1);
  }

  static Instant Occupy(std::atomic<Instant>& free_time, Instant earliest, Duration duration) {
    Instant previous = free_time.load(std::memory_order_relaxed);
    Instant end{};
    do {
      end = std::max(previous, earliest) + duration;
    } while (duration > Duration::zero() &&
             !free_time.compare_exchange_weak(previous, end, std::memory_order_relaxed));
    return end;
  }

  std::atomic<uint64_t> bandwidth_ = 0;
  std::atomic<uint64_t> caw_rate_ = 0;
  std::atomic<uint64_t> command_rate_ = 0;
  alignas(64) std::atomic<Instant> controller_free_{};
  alignas(64) std::atomic<Instant> link_free_{};
  alignas(64) std::atomic<Instant> caw_engine_free_{};
};

}  // namespace diskbound::disk_server
