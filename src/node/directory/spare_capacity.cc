#include "node/directory/spare_capacity.h"

namespace diskbound {
namespace {

// A single thread without pauses makes a change every three to six round trips.
const int kMinIntervalRoundTrips = getenv("MIN") ? atoi(getenv("MIN")) : 8;

}  // namespace

void SpareCapacity::RecordChange(const Volume& volume, bool is_shared) {
  constexpr int kAveragingCount = 8;
  constexpr int kMaxSharingCredit = 8;
  const Instant now = volume.GetRuntime().Now();
  // One pause must not hide the following burst.
  const Duration interval = std::min(now - std::exchange(last_change_time_, now),
                                     volume.GetLatency() * kMinIntervalRoundTrips * 4);
  mean_interval_ += (interval - mean_interval_) / kAveragingCount;
  sharing_credit_ = is_shared ? kMaxSharingCredit : std::max(sharing_credit_ - 1, 0);
}

bool SpareCapacity::IsAvailable(const Volume& volume) const {
  return sharing_credit_ > 0 && mean_interval_ >= volume.GetLatency() * kMinIntervalRoundTrips &&
         !volume.IsCongested();
}

}  // namespace diskbound
