#include "node/paths/journal_confirmer.h"

namespace diskbound {

Task<Status> JournalConfirmer::ConfirmJournal(Session& session) {
  if (session.HasReadLease() && !session.IsRevoked()) {
    confirmed_ = {++started_count_, runtime_.Now(), timeouts_.GetTime()};
    co_return Status();
  }
  // A read that is already running may have executed before this call.
  const uint64_t required_number = started_count_ + 1;
  while (confirmed_.number < required_number && !session.IsRevoked()) {
    if (std::exchange(is_reading_, true)) {
      co_await read_finished_.Wait();
      continue;
    }
    const Confirmation confirmation = {++started_count_, runtime_.Now(), timeouts_.GetTime()};
    const Status status = co_await session.ConfirmJournal();
    is_reading_ = false;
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
