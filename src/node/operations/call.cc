#include "node/operations/call.h"

#include "base/coverage.h"
#include "node/volume/backoff.h"

namespace diskbound::internal {

Task<Status> WaitOrCancel(const Volume& volume, PendingCall& call) {
  const Superblock& superblock = volume.GetSuperblock();
  const Duration poll_interval =
      std::min<Duration>(superblock.GetHeartbeatInterval(), volume.GetIoTimeout() / 8);
  const WaitTimer timer(volume);
  const auto has_timed_out = [&] {
    // EAGAIN is a better answer than EIO, so a commit in flight gets time to complete.
    const Duration commit_timeout =
        call.context.MayHaveEffect() ? volume.GetIoTimeout() : Duration();
    return timer.HasIoTimedOut() ||
           timer.GetElapsedTime() >= 2 * superblock.lease_period + commit_timeout;
  };
  do {
    if (co_await call.finished.WaitFor(poll_interval)) {
      co_return Status();
    }
  } while (!has_timed_out());

  call.context.Cancel();
  if (call.context.MayHaveEffect()) {
    CountBranch("call.timed_out_during_commit");
    co_return MakeError(ErrorKind::kUnknownOutcome,
                        "the device did not answer a commit within io_timeout");
  }
  CountBranch("call.timed_out");
  co_return MakeError(ErrorKind::kUnavailable, "the call timed out without an effect");
}

void BindToCall(const CallContext& context, Credentials& caller) {
  if (caller.has_supplementary_group) {
    caller.has_supplementary_group =
        [&context, has_group = std::move(caller.has_supplementary_group)](uint32_t gid) {
          return context.IsCancelled() ? std::nullopt : has_group(gid);
        };
  }
}

Task<Status> CheckNoLostLock(const Node& node, const Credentials& caller) {
  if (caller.has_lost_lock && co_await caller.has_lost_lock(node.advisory_locks.GetLostLocks())) {
    CountBranch("advisory_lock.change_refused_after_loss");
    co_return MakeError(ErrorKind::kDataLoss,
                        "the caller or an ancestor has a descriptor whose lock was lost");
  }
  co_return (co_await GetCallContext()).CheckNotCancelled();
}

}  // namespace diskbound::internal
