#include "membership/membership.h"

#include <spdlog/spdlog.h>

#include "runtime/concurrency.h"
#include "runtime/coverage.h"

namespace diskbound {
namespace {

// The first heartbeat may have been prepared before the round began. The second is prepared after
// every earlier lookup has started, and the third after the opens that follow those lookups.
constexpr uint64_t kRoundHeartbeatCount = 3;
// Under pressure, a round does not wait for a node that has missed this many heartbeats.
constexpr int kSkippedSilence = 3;
// A signal of pressure multiplies the heartbeat rate, for this many heartbeat intervals.
constexpr int kPressureIntervalCount = 3;
constexpr int kPressureSpeedup = 10;

bool IsLive(const BareRecord<Slot>& slot) { return slot.value.state == SlotState::kLive; }

// A command's timeout is nearly as long as peers wait, so one lost heartbeat would cost the node
// its slot. The first copy stays in flight, because it may only be slow.
Task<> RepeatIfUnanswered(WriteChannel& channel, uint64_t sector, Sector expected, Sector desired,
                          std::shared_ptr<Event> answered) {
  constexpr int kIntervalCount = 5;
  const Duration interval = channel.GetVolume().GetSuperblock().GetHeartbeatInterval();
  if (!co_await answered->WaitFor(interval * kIntervalCount)) {
    CountBranch("membership.heartbeat_repeated");
    std::ignore = co_await channel.Swap(sector, expected, desired, Priority::kHeartbeat);
  }
}

}  // namespace

Task<Result<bool>> TakeOverSlot(WriteChannel& channel, uint32_t index, BareRecord<Slot>& slot,
                                Incarnation recoverer) {
  Slot taken = slot.value;
  taken.state = SlotState::kRecovering;
  taken.recoverer = recoverer;
  return channel.Replace(Superblock::GetSlotAddress(index), slot, std::move(taken));
}

Membership::Membership(WriteChannel& channel, uint32_t slot_index, BareRecord<Slot> slot,
                       SlotTable table)
    : channel_(channel),
      volume_(channel.GetVolume()),
      slot_index_(slot_index),
      slot_(std::move(slot)),
      table_(std::move(table)),
      silence_(table_.size()),
      heartbeat_queue_(volume_.GetRuntime()),
      open_lists_(channel, slot_index) {}

Task<> Membership::Run(Callbacks callbacks) {
  Runtime& runtime = volume_.GetRuntime();
  const Duration interval = volume_.GetSuperblock().GetHeartbeatInterval();
  Instant next_counted = runtime.Now() + interval;
  while (!channel_.IsRevoked()) {
    const Instant start = runtime.Now();
    if (co_await SendHeartbeat(callbacks)) {
      const bool is_counted = start >= next_counted;
      next_counted = is_counted ? start + interval : next_counted;
      if (co_await ObservePeers(is_counted)) {
        callbacks.on_heartbeat();
      }
      heartbeat_queue_.NotifyAll();
    }
    const Duration step = interval / kPressureSpeedup;
    while (co_await channel_.Sleep(std::min(step, next_counted - runtime.Now())) &&
           runtime.Now() < next_counted && !IsUnderPressure()) {
    }
  }
  heartbeat_queue_.NotifyAll();
}

Task<Status> Membership::SendHeartbeat(const Callbacks& callbacks) {
  Runtime& runtime = volume_.GetRuntime();
  Slot next = slot_.value;
  next.needs_space = runtime.Now() < pressure_end_;
  if (const Status status =
          co_await open_lists_.PublishOpenFiles(callbacks.describe_node(next), next);
      status) {
    ++next.heartbeat_count;
  } else {
    // The new image renews the lease, but only a count would tell peers that they may free orphans.
    spdlog::warn("cannot publish the list of open files: {}", status.error().ToString());
  }
  const Instant start = runtime.Now();
  CO_ASSIGN_OR_RETURN(const bool is_renewed, co_await RenewSlot(std::move(next)));
  if (!is_renewed) {
    CountBranch("membership.slot_lost");
    channel_.Revoke("a peer took over the slot");
    co_return MakeError(ErrorKind::kRevoked);
  }
  slot_.value.statistics.heartbeat_delay_microseconds =
      std::min<int64_t>((runtime.Now() - start).count() / 1000, UINT32_MAX);
  co_return Status();
}

Task<Result<bool>> Membership::RenewSlot(Slot next) {
  const RecordAddress address = Superblock::GetSlotAddress(slot_index_);
  const Sector desired = volume_.EncodeBare(address, EncodeBody(next));
  const auto answered = std::make_shared<Event>(volume_.GetRuntime());
  channel_.GetTasks().Spawn(
      RepeatIfUnanswered(channel_, address.sector, slot_.image, desired, answered));
  const Result<bool> is_swapped =
      co_await channel_.Swap(address.sector, slot_.image, desired, Priority::kHeartbeat);
  answered->Set();
  CO_RETURN_IF_ERROR(is_swapped);
  Sector current = desired;
  // The repeated command may have been first.
  for (bool is_known = *is_swapped; !is_known;) {
    const Status read = co_await volume_.Read(address.sector, current, Priority::kHeartbeat);
    if (!read && (read.error().kind != ErrorKind::kUnavailable || channel_.IsRevoked())) {
      co_return false;
    }
    is_known = read.has_value();
  }
  if (current == desired) {
    slot_ = {desired, std::move(next)};
  }
  co_return current == desired;
}

Task<Status> Membership::ObservePeers(bool is_counted) {
  ++issued_table_count_;
  CO_ASSIGN_OR_RETURN(SlotTable table,
                      co_await ReadSlotTable(volume_, table_, Priority::kHeartbeat));
  for (uint32_t index = 0; index < table.size(); ++index) {
    silence_[index] =
        table[index].image == table_[index].image ? silence_[index] + (is_counted ? 1 : 0) : 0;
  }
  table_ = std::move(table);
  table_number_ = issued_table_count_;
  std::vector<uint32_t> suspects;
  for (uint32_t index = 0; index < table_.size(); ++index) {
    if (IsLive(table_[index]) && index != slot_index_ &&
        silence_[index] >= kSuspicionHeartbeatCount) {
      suspects.push_back(index);
    }
  }
  co_return co_await ForEachConcurrently(suspects, 16, [&](uint32_t index) -> Task<Status> {
    BareRecord<Slot> slot = table_[index];
    CO_ASSIGN_OR_RETURN(const bool is_taken,
                        co_await TakeOverSlot(channel_, index, slot, slot_.value.incarnation));
    CountBranch(is_taken ? "membership.takeover" : "membership.takeover_lost");
    if (is_taken) {
      spdlog::warn(
          "node {:?} took over node {:?} (slot {}, incarnation {}): no heartbeat during {} of its "
          "own",
          slot_.value.node_name, slot.value.node_name, index, slot.value.incarnation,
          silence_[index]);
      table_[index] = std::move(slot);
      silence_[index] = 0;
    }
    co_return Status();
  });
}

size_t Membership::GetLiveCount() const {
  return std::max<size_t>(1, std::ranges::count_if(table_, IsLive));
}

size_t Membership::GetRank() const {
  return std::count_if(table_.begin(), table_.begin() + slot_index_, IsLive);
}

Task<Result<std::optional<uint32_t>>> Membership::FindSlot(Incarnation incarnation) {
  const auto find = [&](const SlotTable& table) -> std::optional<uint32_t> {
    const auto slot = std::ranges::find(table, incarnation,
                                        [](const auto& other) { return other.value.incarnation; });
    return slot == table.end() ? std::nullopt : std::optional<uint32_t>(slot - table.begin());
  };
  if (const std::optional<uint32_t> index = find(table_)) {
    co_return index;
  }
  CO_ASSIGN_OR_RETURN(const SlotTable table, co_await ReadSlotTable(volume_, table_));
  co_return find(table);
}

void Membership::SignalPressure() {
  pressure_end_ = volume_.GetRuntime().Now() +
                  volume_.GetSuperblock().GetHeartbeatInterval() * kPressureIntervalCount;
}

bool Membership::IsUnderPressure() const {
  if (volume_.GetRuntime().Now() < pressure_end_) {
    return true;
  }
  return std::ranges::any_of(
      table_, [](const BareRecord<Slot>& slot) { return IsLive(slot) && slot.value.needs_space; });
}

Task<bool> Membership::WaitForHeartbeat() {
  if (!channel_.IsRevoked()) {
    // The timeout keeps callers' deadlines working while the device is unreachable.
    co_await heartbeat_queue_.WaitFor(volume_.GetSuperblock().GetHeartbeatInterval() * 2);
  }
  co_return !channel_.IsRevoked();
}

Task<std::optional<Membership::Round>> Membership::StartRound() {
  for (const uint64_t issued_count = issued_table_count_; table_number_ <= issued_count;) {
    if (!co_await WaitForHeartbeat()) {
      co_return std::nullopt;
    }
  }
  Round round;
  for (uint32_t index = 0; index < table_.size(); ++index) {
    if (const Slot& slot = table_[index].value; IsLive(table_[index])) {
      round.goals.push_back({index, slot.incarnation, slot.heartbeat_count + kRoundHeartbeatCount});
    }
  }
  co_return round;
}

bool Membership::HasEnded(const Round& round, bool skips_silent_nodes) const {
  return std::ranges::all_of(round.goals, [&](const Round::Goal& goal) {
    return HasLeft(goal) || table_[goal.slot].value.heartbeat_count >= goal.heartbeat_count ||
           (skips_silent_nodes && silence_[goal.slot] >= kSkippedSilence);
  });
}

bool Membership::HasDeparture(const Round& round) const {
  return std::ranges::any_of(round.goals, [&](const Round::Goal& goal) { return HasLeft(goal); });
}

bool Membership::HasLeft(const Round::Goal& goal) const {
  return !IsLive(table_[goal.slot]) || table_[goal.slot].value.incarnation != goal.incarnation;
}

}  // namespace diskbound
