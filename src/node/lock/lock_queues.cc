#include "node/lock/lock_queues.h"

#include "base/coverage.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

// No node can notify another, so a waiter polls. The longest interval also bounds the time that it
// takes to notice a signal.
constexpr Duration kMinWaiterPollInterval = std::chrono::microseconds(500);
constexpr Duration kMaxWaiterPollInterval = std::chrono::milliseconds(50);

// A poll adds at most a sixteenth to a long wait.
Duration GetWaiterPollInterval(Duration min_interval, Duration wait_time) {
  return std::clamp(std::max(min_interval, wait_time / 16), kMinWaiterPollInterval,
                    kMaxWaiterPollInterval);
}

}  // namespace

ClaimKey MakeQueueKey(InodeId id, LockRange range) {
  Bytes bytes;
  Encoder encoder(bytes);
  encoder(id, range.kind, range.first_offset, range.last_offset);
  return {ClaimType::kAdvisoryLock, SectorNumber(ComputeChecksum(bytes, 0) >> 16)};
}

std::vector<FileLock> LockQueues::ListWaitingRequests(InodeId id) const {
  std::vector<FileLock> requests;
  for (const auto& [key, queue] : queues_) {
    for (const EntryPointer& entry : queue) {
      if (entry->id == id && !entry->grant_time) {
        requests.push_back(entry->request);
      }
    }
  }
  return requests;
}

Task<Status> LockQueues::RunRequest(HandlePointer handle, const FileLock& request,
                                    const LockWait& wait, Attempt attempt) {
  EntryPointer entry;
  const Status status = co_await (
      wait.is_blocking ? RunBlockingRequest(handle->file->id, request, wait, attempt, entry)
                       : RunNonBlockingRequest(*handle, request, attempt, entry));
  if (entry && !entry->grant_time && HasErrorCode(status, EINTR)) {
    entry->awaits_restart = true;
    volume_.GetTasks().Spawn(WaitForRestart(entry, entry->started_request_count));
  } else if (entry) {
    // The successor may be able to share the lock.
    EndRequest(*entry, !status || (wait.is_blocking && request.range.mode == LockMode::kShared));
  }
  co_return status;
}

void LockQueues::EndRequest(Entry& entry, bool ends_entry) {
  --entry.running_request_count;
  entry.grant_time = entry.grant_time.value_or(volume_.GetRuntime().Now());
  entry.has_ended |= ends_entry;
  entry.changed.NotifyAll();
}

Task<> LockQueues::WaitForRestart(EntryPointer entry, size_t started_request_count) {
  constexpr Duration kRestartTimeout = std::chrono::milliseconds(100);
  co_await volume_.GetRuntime().Sleep(kRestartTimeout);
  if (entry->started_request_count == started_request_count) {
    entry->awaits_restart = false;
    EndRequest(*entry, /*ends_entry=*/true);
  }
}

Task<Status> LockQueues::RunBlockingRequest(InodeId id, const FileLock& request,
                                            const LockWait& wait, Attempt attempt,
                                            EntryPointer& entry) {
  Runtime& runtime = volume_.GetRuntime();
  const bool is_exclusive = request.range.mode == LockMode::kExclusive;
  const bool excludes_all_ranges =
      request.range == LockRange{request.range.kind, LockMode::kExclusive};
  // As in Linux, a shared lock does not wait for exclusive waiters, which could deadlock. For the
  // same reason a holder does not queue, and all entries make occasional attempts out of order.
  const Duration unordered_interval = is_exclusive ? volume_.GetTiming().max_peer_priority_time
                                                   : volume_.GetTiming().max_queued_lock_hold_time;
  if (is_exclusive && !locks_.HoldsLock(id, request.owner)) {
    entry = JoinQueue(id, request, /*is_refused=*/false);
  }
  Instant poll_start_time = runtime.Now();
  for (Instant attempt_time = runtime.Now();;) {
    bool is_head = true;
    if (entry && !entry->reached_head.IsSet()) {
      is_head = co_await entry->reached_head.WaitFor(kMaxWaiterPollInterval);
      poll_start_time = runtime.Now();
    }
    if (is_head || runtime.Now() - attempt_time >= unordered_interval) {
      const WaitTimer timer(volume_);
      const Status status = co_await attempt(excludes_all_ranges && ShouldDelegate(entry));
      if (!HasErrorCode(status, EAGAIN) &&
          (!HasErrorCode(status, ETIMEDOUT) || timer.HasIoTimedOut())) {
        co_return status;
      }
      attempt_time = runtime.Now();
      if (!entry && !locks_.HoldsLock(id, request.owner)) {
        entry = JoinQueue(id, request, /*is_refused=*/true);
      }
      const Duration interval = GetWaiterPollInterval({}, attempt_time - poll_start_time);
      co_await runtime.Sleep(interval / 2 + Duration(runtime.GenerateRandom(interval.count() / 2)));
    }
    CO_RETURN_IF_ERROR(wait.check_interruption());
  }
}

Task<Status> LockQueues::RunNonBlockingRequest(Handle& handle, const FileLock& request,
                                               Attempt attempt, EntryPointer& entry) {
  if (request.range.kind != LockKind::kFcntl) {
    co_return co_await attempt(/*prefers_delegation=*/false);
  }
  const bool is_first_lock = !locks_.HoldsLock(handle.file->id, request.owner);
  if (is_first_lock && handle.last_lock_upgrade != LockUpgrade::kNone) {
    entry = JoinQueue(handle.file->id, request, handle.last_lock_upgrade == LockUpgrade::kRefused);
  }
  if (entry) {
    co_await entry->reached_head.WaitFor(volume_.GetTiming().max_peer_priority_time);
  }
  const Status status = co_await attempt(ShouldDelegate(entry));
  if (is_first_lock && status) {
    handle.last_lock_upgrade = LockUpgrade::kNone;
  } else if (!is_first_lock && request.range.mode == LockMode::kExclusive) {
    handle.last_lock_upgrade = status ? LockUpgrade::kGranted : LockUpgrade::kRefused;
  }
  co_return status;
}

LockQueues::EntryPointer LockQueues::JoinQueue(InodeId id, const FileLock& request,
                                               bool is_refused) {
  Runtime& runtime = volume_.GetRuntime();
  const ClaimKey key = MakeQueueKey(id, request.range);
  bool is_contended = is_refused || claims_.HasPeerClaim(key);
  if (const auto queue = queues_.find(key); queue != queues_.end()) {
    for (const EntryPointer& entry : queue->second) {
      if (entry->request.handle == request.handle && entry->request.owner == request.owner &&
          std::exchange(entry->awaits_restart, false)) {
        ++entry->started_request_count;
        return entry;
      }
    }
    if (const EntryPointer& head = queue->second.front();
        head->request.handle == request.handle && head->request.owner == request.owner &&
        head->reached_head.IsSet() && head->grant_time && !head->has_ended) {
      if (runtime.Now() - *head->grant_time < GetTimeSlice(key)) {
        ++head->started_request_count;
        ++head->running_request_count;
        return head;
      }
      head->has_ended = true;
      head->changed.NotifyAll();
    }
    is_contended |= !std::ranges::all_of(queue->second, &Entry::has_ended);
  }
  if (!is_contended) {
    return nullptr;
  }
  CountBranch("advisory_lock.queued");
  const EntryPointer entry(new Entry{id, request, Event(runtime), WaitQueue(runtime)});
  const auto [queue, is_new] = queues_.try_emplace(key);
  queue->second.push_back(entry);
  if (is_new) {
    volume_.GetTasks().Spawn(RunQueue(key));
  }
  return entry;
}

Duration LockQueues::GetTimeSlice(ClaimKey key) const {
  constexpr int kMaxRoundTripCount = 96;
  const Timing& timing = volume_.GetTiming();
  const auto entry_count =
      static_cast<int>(queues_.at(key).size() + claims_.CountPredecessors(key, {}));
  return std::min({volume_.GetLatency() * kMaxRoundTripCount, timing.max_lock_time_slice,
                   timing.max_lock_queue_cycle / entry_count});
}

bool LockQueues::ShouldDelegate(const EntryPointer& entry) const {
  return entry && entry->reached_head.IsSet() && !entry->grant_time &&
         !claims_.HasPeerClaim({ClaimType::kDelegationRecall, entry->id.GetAddress().sector});
}

Task<> LockQueues::RunQueue(ClaimKey key) {
  for (std::deque<EntryPointer>& queue = queues_.at(key); !queue.empty(); queue.pop_front()) {
    Entry& entry = *queue.front();
    const ClaimTable::Handle claim = co_await claims_.AddLastClaim(key);
    co_await WaitForPredecessors(key, entry);
    if (entry.running_request_count > 0) {
      entry.reached_head.Set();
      co_await WaitForEndOfTimeSlice(entry);
      entry.has_ended = true;
      // After a failure, the successor recalls the delegation.
      std::ignore = co_await locks_.ReturnDelegation(entry.id);
      if (claims_.HasPeerClaim(key) && locks_.ListLocalLocks(entry.id).empty()) {
        co_await on_handover_(entry.id);
      }
    }
  }
  queues_.erase(key);
}

Task<> LockQueues::WaitForPredecessors(ClaimKey key, Entry& entry) {
  const Runtime& runtime = volume_.GetRuntime();
  Instant progress_time{};
  for (int previous_count = 0; entry.running_request_count > 0;) {
    const auto count = static_cast<int>(claims_.CountPredecessors(key, {&key, 1}));
    if (count == 0) {
      break;
    }
    progress_time = std::exchange(previous_count, count) != count ? runtime.Now() : progress_time;
    // Each predecessor but the head takes at least eight more round trips.
    const Duration interval = GetWaiterPollInterval(volume_.GetLatency() * 8 * (count - 1),
                                                    runtime.Now() - progress_time);
    co_await entry.changed.WaitFor(interval);
    co_await claims_.Refresh(interval / 2);
  }
}

Task<> LockQueues::WaitForEndOfTimeSlice(Entry& entry) {
  constexpr int kMaxHoldRoundTripCount = 128;
  // The value of `started_request_count` when the owner was last seen without a lock.
  for (size_t idle_request_count = 0; !entry.has_ended;) {
    if (entry.running_request_count > 0) {
      co_await entry.changed.Wait();
      continue;
    }
    const Duration latency = volume_.GetLatency();
    const bool is_idle = !locks_.HoldsLock(entry.id, entry.request.owner) &&
                         std::exchange(idle_request_count, entry.started_request_count) ==
                             entry.started_request_count;
    if (is_idle ||
        volume_.GetRuntime().Now() - entry.grant_time.value() >=
            volume_.GetTiming().max_queued_lock_hold_time + latency * kMaxHoldRoundTripCount) {
      break;
    }
    co_await entry.changed.WaitFor(GetWaiterPollInterval(latency, {}));
  }
}

}  // namespace diskbound
