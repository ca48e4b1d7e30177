#include "node/paths/entry_timeouts.h"

namespace diskbound {

Duration EntryTimeouts::ChooseTimeout(Duration age) const {
  // A change waits for the timeout, so a short-lived directory gets a short one.
  constexpr int kAgeDivisor = 8;
  const Duration timeout = std::min(age / kAgeDivisor, kMaxTimeout);
  return hooks_ != nullptr && timeout >= hooks_->GetTickDuration() ? timeout : Duration::zero();
}

void EntryTimeouts::RecordEntry(pid_t thread_id, Duration timeout, Expiries expiries) {
  if (timeout == Duration::zero()) {
    // Only the entry's own expiry matters: a release does not wait for a walk in progress.
    expiries[0]->time = std::max(expiries[0]->time, GetTime());
    return;
  }
  RecordStart(thread_id);
  for (const auto& expiry : expiries) {
    ++expiry->unstarted_count;
  }
  unstarted_timeouts_[thread_id] = {++timeout_count_, timeout, std::move(expiries)};
}

void EntryTimeouts::RecordStart(pid_t thread_id) {
  // The kernel rounds the timeout up, includes its last tick, and may be a tick ahead of GetTime.
  constexpr int kExtraTickCount = 3;
  if (const auto found = unstarted_timeouts_.extract(thread_id)) {
    const Instant time =
        GetTime() + found.mapped().timeout + kExtraTickCount * hooks_->GetTickDuration();
    for (const auto& expiry : found.mapped().expiries) {
      --expiry->unstarted_count;
      expiry->time = std::max(expiry->time, time);
    }
  }
}

Task<> EntryTimeouts::PollThreads() {
  // Sorted, because the order of a hash table differs between runs of one simulation.
  std::map<pid_t, UnstartedTimeout> polled(unstarted_timeouts_.begin(), unstarted_timeouts_.end());
  for (auto& [thread_id, timeout] : polled) {
    const bool has_started = co_await hooks_->HasProcessedReply(thread_id, timeout.user_time);
    if (const auto current = unstarted_timeouts_.find(thread_id);
        current != unstarted_timeouts_.end() && current->second.number == timeout.number) {
      current->second.user_time = timeout.user_time;
      if (has_started) {
        RecordStart(thread_id);
      }
    }
  }
}

Task<> EntryTimeouts::WaitForExpiry(const EntryExpiry& expiry) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(5);
  while (expiry.unstarted_count > 0) {
    co_await runtime_.Sleep(kPollInterval);
    if (expiry.unstarted_count > 0) {
      co_await PollThreads();
    }
  }
  for (Instant now = GetTime(); now < expiry.time; now = GetTime()) {
    co_await runtime_.Sleep(expiry.time - now);
  }
}

}  // namespace diskbound
