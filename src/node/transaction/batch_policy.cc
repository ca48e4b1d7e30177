#include "node/transaction/batch_policy.h"

namespace diskbound {
namespace {

// After this many urgent transactions in a series, more are taken to be queued in the kernel.
constexpr uint64_t kQueuedUrgentCount = 8;
// The gap that ends a series.
constexpr int kMaxUrgentGapRoundTrips = 8;
// The lookups and the intents of a directory change.
constexpr int kUrgentPreparationRoundTrips = 4;
// The wait as a multiple of the queueing delay, and its limit.
constexpr int kQueueingDelayFactor = 5;
constexpr int kMaxWaitRoundTrips = 6;
// The factor for this many round trips after a serial transaction. The next one ends the wait,
// which therefore delays no operation that limits the node's rate. See journal/deferred-intents.md.
constexpr int kMaxSerialGapRoundTrips = 8;
constexpr int kSerialDelayFactor = 16;
constexpr int kPollsPerRoundTrip = 4;
// A program has no command in flight between two system calls, so one idle poll is not enough.
constexpr int kMaxIdlePollCount = 2;

}  // namespace

void BatchPolicy::RecordUrgent() {
  urgent_count_ = GetUrgentCount() + 1;
  last_urgent_time_ = volume_.GetRuntime().Now();
}

void BatchPolicy::RecordReady(bool is_serial) {
  has_other_commands_ = volume_.GetMetadataCommandCount() > 0;
  if (has_other_commands_) {
    concurrency_end_ = volume_.GetRuntime().Now() + volume_.GetLatency() * kMaxUrgentGapRoundTrips;
  }
  if (is_serial) {
    has_ready_serial_ = true;
    serial_series_end_ =
        volume_.GetRuntime().Now() + volume_.GetLatency() * kMaxSerialGapRoundTrips;
  }
}

void BatchPolicy::StartWait() {
  const Instant now = volume_.GetRuntime().Now();
  const Duration round_trip = volume_.GetLatency();
  const int factor = now < serial_series_end_ ? kSerialDelayFactor : kQueueingDelayFactor;
  const Duration congestion_wait =
      has_other_commands_
          ? std::min(volume_.GetCawQueueingDelay() * factor, round_trip * kMaxWaitRoundTrips)
          : Duration();
  // A batch sent now could also make the next urgent transaction wait for its completion.
  const Duration series_wait = now < concurrency_end_ && GetUrgentCount() >= kQueuedUrgentCount
                                   ? round_trip * kUrgentPreparationRoundTrips
                                   : Duration();
  urgent_deadline_ = now + congestion_wait;
  ordinary_deadline_ = now + std::max(congestion_wait, series_wait);
  last_activity_time_ = now;
}

Duration BatchPolicy::PollWait(bool has_ready_urgent) {
  if (std::exchange(has_ready_serial_, false)) {
    return {};
  }
  const Instant now = volume_.GetRuntime().Now();
  const Duration interval = volume_.GetLatency() / kPollsPerRoundTrip;
  if (volume_.GetMetadataCommandCount() > 0) {
    last_activity_time_ = now;
  }
  const bool is_idle = now - last_activity_time_ >= interval * kMaxIdlePollCount;
  const Instant deadline = has_ready_urgent ? urgent_deadline_ : ordinary_deadline_;
  return is_idle || now + interval >= deadline ? Duration() : interval;
}

uint64_t BatchPolicy::GetUrgentCount() const {
  const Duration gap = volume_.GetRuntime().Now() - last_urgent_time_;
  return gap < volume_.GetLatency() * kMaxUrgentGapRoundTrips ? urgent_count_ : 0;
}

}  // namespace diskbound
