#include "node/volume/backoff.h"

#include <algorithm>

#include "base/coverage.h"

namespace diskbound {

bool WaitTimer::HasIoTimedOut() const {
  Duration max_time = GetOutageTime();
  const Volume::StallTimes stall_times = volume_.GetStallTimes();
  for (size_t index = 0; index < stall_times.size(); ++index) {
    max_time = std::max(max_time, stall_times[index] - initial_stall_times_[index]);
  }
  return max_time >= volume_.GetIoTimeout();
}

Task<Status> Backoff::Wait() {
  const Superblock& superblock = volume_.GetSuperblock();
  if (timer_.HasIoTimedOut() && ++expired_wait_count_ > 1) {
    CountBranch("volume.io_timeout");
    co_return MakeError(ErrorKind::kUnavailable, "the device did not answer within io_timeout");
  }
  // A node that was itself paused for the whole period has not tried yet, so it gets one retry.
  if (GetElapsedTime() >= superblock.lease_period && ++expired_wait_count_ > 1) {
    CountBranch("volume.deadline_expired");
    co_return MakeError(ErrorKind::kUnavailable, "no progress within the lease period");
  }
  const Duration mean =
      std::min<Duration>(volume_.GetLatency() * factor_, volume_.GetTiming().max_backoff_delay);
  factor_ = std::min(factor_ * 2, max_factor_);
  Runtime& runtime = volume_.GetRuntime();
  co_await runtime.Sleep(mean / 2 + Duration(runtime.GenerateRandom(mean.count())));
  co_return (co_await GetCallContext()).CheckNotCancelled();
}

Task<Status> Backoff::WaitWithinCallDeadline() {
  const CallContext& call = co_await GetCallContext();
  const Timing& timing = volume_.GetTiming();
  // As in Wait, a node that was itself paused gets one retry.
  if (call.call_timer != nullptr && !call.MayHaveEffect() &&
      GetElapsedTime() >= timing.max_overdue_wait_time &&
      call.call_timer->GetElapsedTime() >= timing.lease_period && ++overdue_wait_count_ > 1) {
    CountBranch("call.deadline_expired");
    co_return MakeError(ErrorKind::kUnavailable, "the call has waited for a lease period");
  }
  co_return co_await Wait();
}

}  // namespace diskbound
