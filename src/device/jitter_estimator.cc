#include "device/jitter_estimator.h"

#include <algorithm>

namespace diskbound {
namespace {

// Two commands count as simultaneous if they were sent within this fraction of the first's latency.
constexpr int kMaxGapDivisor = 8;
// As a multiple of the second command's latency, so that a stalled command is soon forgotten.
constexpr int kMaxDifferenceFactor = 4;
constexpr int kAveragingCount = 64;

}  // namespace

uint64_t JitterEstimator::RecordSend(Instant now) {
  entries_.at(next_sequence_ % entries_.size()) = {.send_time = now};
  return next_sequence_++;
}

void JitterEstimator::RecordCompletion(uint64_t sequence, Instant now) {
  if (next_sequence_ - sequence > entries_.size()) {
    return;
  }
  Entry& entry = entries_.at(sequence % entries_.size());
  entry.completion_time = now;
  const Duration latency = now - entry.send_time;
  const Entry& next = entries_.at((sequence + 1) % entries_.size());
  if (sequence + 1 == next_sequence_ ||
      next.send_time - entry.send_time > latency / kMaxGapDivisor) {
    return;
  }
  Duration difference{};
  if (next.completion_time <= now) {
    const Duration next_latency = next.completion_time - next.send_time;
    difference = std::min(latency - next_latency, kMaxDifferenceFactor * next_latency);
  }
  // Only half of the pairs show their difference: in the others, the first command is faster.
  sample_count_ = std::min(sample_count_ + 1, kAveragingCount);
  jitter_ += (2 * difference - jitter_) / sample_count_;
}

}  // namespace diskbound
