#include "node/volume/backoff.h"

#include "base/coverage.h"

namespace diskbound {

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

}  // namespace diskbound
