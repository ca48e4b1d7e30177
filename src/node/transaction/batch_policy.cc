#include "node/transaction/batch_policy.h"

namespace diskbound {
namespace {

// After this many overlaps in a series, urgent operations are taken to be queued in the kernel.
constexpr uint64_t kQueuedOverlapCount = 4;
// The gap that ends a series.
constexpr int kMaxOverlapGapRoundTrips = 32;
// The lookups and the intents of a directory change.
constexpr int kUrgentPreparationRoundTrips = 4;
// From this many uncommitted transactions on, another one is usually ready within a round trip.
constexpr size_t kBusyTransactionCount = 3;

}  // namespace

void BatchPolicy::BeginUrgent(uint64_t sequence, bool is_overlapping) {
  preparing_urgent_.insert(sequence);
  if (is_overlapping) {
    overlap_count_ = GetOverlapCount() + 1;
    last_overlap_time_ = volume_.GetRuntime().Now();
  }
}

Duration BatchPolicy::GetDelay(const Load& load) const {
  const Duration round_trip = volume_.GetLatency();
  const bool has_preparing_urgent = !preparing_urgent_.empty();
  // A batch sent now could also make the next urgent transaction wait for its completion.
  if (!load.has_ready_urgent &&
      (has_preparing_urgent || GetOverlapCount() >= kQueuedOverlapCount)) {
    return round_trip * kUrgentPreparationRoundTrips;
  }
  const bool is_busy = load.ready_count == 1 && load.transaction_count >= kBusyTransactionCount;
  return is_busy && (has_preparing_urgent || !load.has_ready_urgent) ? round_trip : Duration();
}

uint64_t BatchPolicy::GetOverlapCount() const {
  const Duration gap = volume_.GetRuntime().Now() - last_overlap_time_;
  return gap < volume_.GetLatency() * kMaxOverlapGapRoundTrips ? overlap_count_ : 0;
}

}  // namespace diskbound
