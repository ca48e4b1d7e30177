#include "node/transaction/batch_policy.h"

namespace diskbound {
namespace {

// After this many overlaps in a series, urgent operations are taken to be queued in the kernel.
constexpr uint64_t kQueuedOverlapCount = 4;
// The gaps that end a series: between two overlaps, and between any two urgent transactions.
constexpr int kMaxOverlapGapRoundTrips = 32;
constexpr int kMaxUrgentGapRoundTrips = 8;
// The lookups and the intents of a directory change.
constexpr int kUrgentPreparationRoundTrips = 4;
// The wait of WaitWhileCongested as a multiple of the queueing delay, for each command of another
// call, and its limits.
constexpr size_t kQueueingDelayFactor = 5;
constexpr size_t kMaxQueueingDelayFactor = 12;
constexpr int kMaxWaitRoundTrips = 6;
// The factor for this many round trips after a serial transaction. The next one ends the wait,
// which therefore delays no operation that limits the node's rate. See journal/deferred-intents.md.
constexpr int kMaxSerialGapRoundTrips = 8;
constexpr size_t kSerialDelayFactor = 16;
constexpr int kPollsPerRoundTrip = 4;
// A program has no command in flight between two system calls, so one idle poll is not enough.
constexpr int kMaxIdlePollCount = 2;

}  // namespace

void BatchPolicy::BeginUrgent(uint64_t sequence, bool is_overlapping) {
  preparing_urgent_.insert(sequence);
  const Instant now = volume_.GetRuntime().Now();
  if (now - std::exchange(last_urgent_time_, now) >
      volume_.GetLatency() * kMaxUrgentGapRoundTrips) {
    overlap_count_ = 0;
  }
  if (is_overlapping) {
    overlap_count_ = GetOverlapCount() + 1;
    last_overlap_time_ = now;
  }
}

void BatchPolicy::EndPreparation(uint64_t sequence) {
  preparing_urgent_.erase(sequence);
  other_command_count_ = volume_.GetMetadataCommandCount();
}

void BatchPolicy::AddReadySerial() {
  has_ready_serial_ = true;
  serial_series_end_ = volume_.GetRuntime().Now() + volume_.GetLatency() * kMaxSerialGapRoundTrips;
}

Task<Duration> BatchPolicy::WaitWhileCongested() {
  if (other_command_count_ == 0) {
    co_return Duration();
  }
  Runtime& runtime = volume_.GetRuntime();
  const Instant start_time = runtime.Now();
  const int factor =
      start_time < serial_series_end_
          ? kSerialDelayFactor
          : std::min(kQueueingDelayFactor * other_command_count_, kMaxQueueingDelayFactor);
  const Instant deadline = start_time + std::min(volume_.GetCawQueueingDelay() * factor,
                                                 volume_.GetLatency() * kMaxWaitRoundTrips);
  const Duration interval = volume_.GetLatency() / kPollsPerRoundTrip;
  int idle_count = volume_.GetMetadataCommandCount() == 0 ? kMaxIdlePollCount : 0;
  while (!has_ready_serial_ && idle_count < kMaxIdlePollCount &&
         runtime.Now() + interval < deadline) {
    co_await runtime.Sleep(interval);
    idle_count = volume_.GetMetadataCommandCount() == 0 ? idle_count + 1 : 0;
  }
  co_return runtime.Now() - start_time;
}

Duration BatchPolicy::GetUrgentWaitTime() const {
  const bool is_expected = !preparing_urgent_.empty() || GetOverlapCount() >= kQueuedOverlapCount;
  return is_expected ? volume_.GetLatency() * kUrgentPreparationRoundTrips : Duration();
}

uint64_t BatchPolicy::GetOverlapCount() const {
  const Duration gap = volume_.GetRuntime().Now() - last_overlap_time_;
  return gap < volume_.GetLatency() * kMaxOverlapGapRoundTrips ? overlap_count_ : 0;
}

}  // namespace diskbound
