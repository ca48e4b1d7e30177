#include "node/transaction/record_queues.h"

#include "base/coverage.h"
#include "node/transaction/claim_table.h"

namespace diskbound {

RecordQueues::Member::Member(RecordQueues& owner)
    : owner_(owner),
      ticket_(++owner.last_ticket_),
      changed_(owner.channel_.GetVolume().GetRuntime()) {}

RecordQueues::Member::~Member() {
  EndCommit();
  LeaveQueues();
}

bool RecordQueues::Member::IsQueuedFor(SectorNumber sector) const {
  return std::ranges::count(sectors_, sector) > 0;
}

bool RecordQueues::Member::MustWaitFor(const Replacement& replacement) const {
  const auto found = owner_.queues_.find(replacement.sector);
  const Queue* const queue = found != owner_.queues_.end() ? &found->second : nullptr;
  if (queue != nullptr && !queue->members.empty() && queue->members.begin()->first < ticket_) {
    return true;
  }
  if (replacement.may_rebase) {
    return false;
  }
  // A delayed read can put an earlier image into the cache, so the first member does not trust it.
  return (replacement.is_superseded && !IsQueuedFor(replacement.sector)) ||
         (queue != nullptr && std::ranges::count(queue->replaced_stamps, replacement.stamp) > 0);
}

bool RecordQueues::Member::RequestTurn(const Replacements& replacements) {
  for (const SectorNumber sector : std::vector(sectors_)) {
    if (std::ranges::count(replacements, sector, &Replacement::sector) == 0) {
      LeaveQueue(sector);
    }
  }
  bool has_turn = true;
  for (const Replacement& replacement : replacements) {
    if (MustWaitFor(replacement)) {
      has_turn = false;
      JoinQueue(replacement.sector);
    }
  }
  return has_turn;
}

void RecordQueues::Member::HoldTurn(SectorNumber sector) {
  JoinQueue(sector);
  for (const SectorNumber held_sector : sectors_) {
    owner_.AdvanceQueue(held_sector);
  }
}

void RecordQueues::Member::BeginCommit(Replacements replacements) {
  committing_replacements_ = std::move(replacements);
  for (const Replacement& replacement : committing_replacements_) {
    owner_.queues_[replacement.sector].replaced_stamps.push_back(replacement.stamp);
  }
}

void RecordQueues::Member::EndCommit() {
  for (const Replacement& replacement : committing_replacements_) {
    auto& stamps = owner_.queues_.at(replacement.sector).replaced_stamps;
    stamps.erase(std::ranges::find(stamps, replacement.stamp));
    owner_.AdvanceQueue(replacement.sector);
  }
  committing_replacements_.clear();
}

bool RecordQueues::Member::HasTurn() const {
  return std::ranges::all_of(sectors_, [this](SectorNumber sector) {
    const Queue& queue = owner_.queues_.at(sector);
    return queue.replaced_stamps.empty() && queue.members.begin()->second == this;
  });
}

Task<bool> RecordQueues::Member::WaitForTurn() {
  if (owner_.channel_.IsRevoked()) {
    LeaveQueues();
  }
  while (!HasTurn()) {
    is_waiting_ = true;
    ++owner_.waiter_count_;
    if (!std::exchange(owner_.is_monitoring_, true)) {
      owner_.channel_.GetTasks().Spawn(owner_.RunStallMonitor());
    }
    co_await changed_.Wait();
    --owner_.waiter_count_;
    is_waiting_ = false;
  }
  for (const SectorNumber sector : sectors_) {
    owner_.AdvanceQueue(sector);
  }
  co_return !sectors_.empty();
}

void RecordQueues::Member::JoinQueue(SectorNumber sector) {
  if (IsQueuedFor(sector)) {
    return;
  }
  sectors_.push_back(sector);
  Queue& queue = owner_.queues_[sector];
  if (queue.members.empty()) {
    queue.progress_time = owner_.channel_.GetVolume().GetRuntime().Now();
  }
  queue.members.emplace(ticket_, this);
}

void RecordQueues::Member::LeaveQueue(SectorNumber sector) {
  std::erase(sectors_, sector);
  owner_.queues_.at(sector).members.erase(ticket_);
  owner_.AdvanceQueue(sector);
}

void RecordQueues::Member::LeaveQueues() {
  while (!sectors_.empty()) {
    LeaveQueue(sectors_.back());
  }
}

bool RecordQueues::Member::HasSuccessor(SectorNumber sector) const {
  const auto found = owner_.queues_.find(sector);
  return found != owner_.queues_.end() &&
         found->second.members.size() > (IsQueuedFor(sector) ? 1 : 0);
}

void RecordQueues::AdvanceQueue(SectorNumber sector) {
  const auto found = queues_.find(sector);
  Queue& queue = found->second;
  if (!queue.members.empty()) {
    queue.progress_time = channel_.GetVolume().GetRuntime().Now();
    queue.members.begin()->second->changed_.NotifyOne();
  } else if (queue.replaced_stamps.empty()) {
    queues_.erase(found);
  }
}

bool RecordQueues::IsStalled(const Queue& queue) const {
  constexpr int kMaxAttemptRoundTrips = 12;
  // Emptying the queue costs an attempt per member, which must not itself cause the next stall.
  constexpr Duration kTimeoutPerMember = std::chrono::milliseconds(1);
  // A first member that only waits in another queue depends on the progress of that one.
  if (queue.members.empty() ||
      (queue.replaced_stamps.empty() && queue.members.begin()->second->is_waiting_)) {
    return false;
  }
  const Volume& volume = channel_.GetVolume();
  const Duration timeout = ClaimTable::kStarvationTime +
                           volume.GetLatency() * kMaxAttemptRoundTrips +
                           kTimeoutPerMember * std::ssize(queue.members);
  return volume.GetRuntime().Now() - queue.progress_time >
         std::min(timeout, volume.GetTiming().max_peer_priority_time);
}

Task<> RecordQueues::RunStallMonitor() {
  for (bool is_usable = true; is_usable && waiter_count_ > 0;) {
    is_usable = co_await channel_.Sleep(ClaimTable::kStarvationTime / 4);
    // By ticket, so that the order of the wakeups does not depend on that of `queues_`.
    std::map<uint64_t, Member*> released_members;
    for (const auto& [sector, queue] : queues_) {
      if (!is_usable || IsStalled(queue)) {
        released_members.insert(queue.members.begin(), queue.members.end());
      }
    }
    for (const auto& [ticket, member] : released_members) {
      CountBranch("transaction.queue_stalled");
      member->LeaveQueues();
      member->changed_.NotifyOne();
    }
  }
  is_monitoring_ = false;
}

}  // namespace diskbound
