#include "node/paths/journal_confirmer.h"

namespace diskbound {

Task<Status> JournalConfirmer::ConfirmJournal(Session& session) {
  // A longer wait for a running read would add to the time for which a lookup holds the kernel's
  // directory lock.
  constexpr Duration kMinOverlapInterval = std::chrono::microseconds(500);
  if (session.HasReadLease() && !session.IsRevoked()) {
    confirmed_ = {++started_count_, runtime_.Now(), timeouts_.GetTime()};
    co_return Status();
  }
  // A read that is already running may have executed before this call.
  const uint64_t required_number = started_count_ + 1;
  while (confirmed_.number < required_number && !session.IsRevoked()) {
    if (running_numbers_.lower_bound(required_number) != running_numbers_.end()) {
      co_await read_finished_.Wait();
      continue;
    }
    if (const Duration delay = next_start_time_ - runtime_.Now();
        !running_numbers_.empty() && delay > Duration::zero()) {
      co_await read_finished_.WaitFor(delay);
      continue;
    }
    const Confirmation confirmation = {++started_count_, runtime_.Now(), timeouts_.GetTime()};
    next_start_time_ = confirmation.time + kMinOverlapInterval;
    running_numbers_.insert(confirmation.number);
    const Status status = co_await session.ConfirmJournal();
    running_numbers_.erase(confirmation.number);
    read_finished_.NotifyAll();
    CO_RETURN_IF_ERROR(status);
    if (confirmation.number > confirmed_.number) {
      confirmed_ = confirmation;
    }
  }
  // The confirmation may be that of a later session.
  co_return session.IsRevoked() ? MakeError(ErrorKind::kRevoked) : Status();
}

}  // namespace diskbound
