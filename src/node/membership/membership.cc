#include "node/membership/membership.h"

#include <spdlog/spdlog.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "format/slot_area.h"

namespace diskbound {
namespace {

// The first heartbeat may have been prepared before the round began. The second is prepared after
// every earlier lookup has started, and the third after the opens that follow those lookups.
constexpr uint64_t kGracePeriodHeartbeatCount = 3;
// A signal of pressure multiplies the heartbeat rate, for this many heartbeat intervals.
constexpr int kPressureIntervalCount = 3;
constexpr int kPressureSpeedup = 10;
// A renewal without an answer is sent again after this many heartbeat intervals.
constexpr int kRepeatIntervalCount = 5;
// A node leaves a slot that has been damaged for this many heartbeat intervals. Peers honor the
// slot's last open files for twice as long, by when the node has published them in its next slot.
constexpr int kMaxDamagedIntervalCount = kSuspicionHeartbeatCount / 2;

bool IsLive(const StoredRecord<Slot>& slot) { return slot.value.state == SlotState::kLive; }

// The first answer to the copies of one compare-and-write.
struct Renewal {
  explicit Renewal(Runtime& runtime) : answered(runtime) {}

  Event answered;
  Result<bool> is_swapped;
};

Task<> SendRenewal(WriteChannel& channel, SectorNumber sector, Sector expected, Sector desired,
                   std::shared_ptr<Renewal> renewal) {
  Result<bool> is_swapped = co_await channel.Swap(sector, expected, desired, Priority::kHeartbeat);
  if (!renewal->answered.IsSet()) {
    renewal->is_swapped = std::move(is_swapped);
    renewal->answered.Set();
  }
}

}  // namespace

Task<Result<bool>> TakeOverSlot(WriteChannel& channel, SlotIndex index, SlotEntry& slot,
                                Incarnation recoverer) {
  Slot taken = slot.value;
  taken.state = SlotState::kRecovering;
  taken.recoverer = recoverer;
  return ReplaceSlot(channel, index, slot, std::move(taken));
}

Membership::Membership(WriteChannel& channel, SlotIndex slot_index, StoredRecord<Slot> slot,
                       SlotTable table)
    : channel_(channel),
      volume_(channel.GetVolume()),
      slot_index_(slot_index),
      slot_(std::move(slot)),
      report_prepared_(volume_.GetRuntime()),
      renewed_(volume_.GetRuntime()),
      table_(std::move(table)),
      missed_heartbeat_counts_(table_.size()),
      heartbeat_queue_(volume_.GetRuntime()),
      open_lists_(channel, slot_index, slot_.value.incarnation) {}

Task<> Membership::Run(Callbacks callbacks) {
  callbacks_ = std::move(callbacks);
  std::vector<Task<>> loops;
  loops.push_back(RunRenewals());
  loops.push_back(RunObserver());
  return WhenAll(std::move(loops));
}

Task<> Membership::RunRenewals() {
  Runtime& runtime = volume_.GetRuntime();
  const Duration interval = volume_.GetSuperblock().GetHeartbeatInterval();
  Instant next_counted = runtime.Now() + interval;
  int damaged_interval_count = 0;
  while (!channel_.IsRevoked()) {
    const Instant start = runtime.Now();
    const bool is_counted = start >= next_counted;
    next_counted = is_counted ? start + interval : next_counted;
    const Status status = co_await SendHeartbeat();
    if (status) {
      unobserved_renewal_ = is_counted || unobserved_renewal_.value_or(false);
      renewed_.NotifyAll();
    }
    if (IsDamage(status) || table_[slot_index_].is_damaged) {
      callbacks_.on_slot_damage();
      if (is_counted && ++damaged_interval_count >= kMaxDamagedIntervalCount) {
        CountBranch("membership.damaged_slot_left");
        channel_.Revoke(fmt::format("the sector of slot {} is damaged", slot_index_));
      }
    } else {
      damaged_interval_count = 0;
    }
    const Duration step = interval / kPressureSpeedup;
    while (co_await channel_.Sleep(std::min(step, next_counted - runtime.Now())) &&
           runtime.Now() < next_counted && !IsUnderPressure()) {
    }
  }
  renewed_.NotifyAll();
}

Task<> Membership::RunObserver() {
  while (!channel_.IsRevoked()) {
    const std::optional<bool> is_counted = std::exchange(unobserved_renewal_, std::nullopt);
    if (!is_counted) {
      co_await renewed_.Wait();
      continue;
    }
    if (co_await ObservePeers(*is_counted)) {
      callbacks_.on_heartbeat();
    }
    heartbeat_queue_.NotifyAll();
  }
  heartbeat_queue_.NotifyAll();
}

Task<> Membership::PrepareReport() {
  if (Result<OpenFileReport> report = co_await callbacks_.protect_open_files()) {
    report_ = std::move(*report);
  } else if (!channel_.IsRevoked()) {
    spdlog::warn("cannot publish the open files: {}", report.error().ToString());
  }
  is_preparing_report_ = false;
  report_prepared_.NotifyAll();
}

Task<Status> Membership::SendHeartbeat() {
  Runtime& runtime = volume_.GetRuntime();
  // A report starts only after the previous one is on the device. A later renewal publishes one
  // that is not ready in time.
  if (!report_ && !std::exchange(is_preparing_report_, true)) {
    channel_.GetTasks().Spawn(PrepareReport());
    co_await report_prepared_.WaitFor(volume_.GetSuperblock().GetHeartbeatInterval() / 4);
  }
  Slot next = slot_.value;
  next.needs_space = runtime.Now() < pressure_end_;
  callbacks_.describe_node(next);
  // Any new image renews the lease, but only a count tells peers that they may free orphans.
  const bool has_report = report_.has_value();
  next.heartbeat_count += has_report ? 1 : 0;
  if (report_) {
    next.open_list_version = report_->open_list_version;
    next.open_inodes = report_->open_inodes;
  }
  const Instant start = runtime.Now();
  CO_RETURN_IF_ERROR(co_await RenewSlot(std::move(next)));
  if (has_report) {
    report_.reset();
  }
  slot_.value.statistics.heartbeat_delay_microseconds =
      std::min<int64_t>((runtime.Now() - start).count() / 1000, UINT32_MAX);
  co_return Status();
}

Task<Status> Membership::RenewSlot(Slot next) {
  const RecordAddress address = Superblock::GetSlotAddress(slot_index_);
  const Sector desired = volume_.MakePlainImage(address, EncodeBody(next));
  const auto renewal = std::make_shared<Renewal>(volume_.GetRuntime());
  // A command's timeout is nearly as long as peers wait, so one lost heartbeat would cost the node
  // its slot. The first copy stays in flight, because it may only be slow.
  channel_.GetTasks().Spawn(SendRenewal(channel_, address.sector, slot_.image, desired, renewal));
  if (!co_await renewal->answered.WaitFor(volume_.GetSuperblock().GetHeartbeatInterval() *
                                          kRepeatIntervalCount)) {
    CountBranch("membership.heartbeat_repeated");
    channel_.GetTasks().Spawn(SendRenewal(channel_, address.sector, slot_.image, desired, renewal));
    co_await renewal->answered.Wait();
  }
  CO_ASSIGN_OR_RETURN(const bool is_swapped, renewal->is_swapped);
  if (!is_swapped) {
    // The other copy may have been first, or an earlier renewal that was refused may have landed.
    Sector image;
    CO_RETURN_IF_ERROR(co_await volume_.Read(address.sector, image, Priority::kHeartbeat));
    CO_ASSIGN_OR_RETURN(const Slot current, volume_.DecodePlainRecord<Slot>(address, image));
    if (current.state != SlotState::kLive || current.incarnation != next.incarnation) {
      CountBranch("membership.slot_lost");
      channel_.Revoke("a peer took over the slot");
      co_return MakeError(ErrorKind::kRevoked);
    }
    if (image != desired) {
      slot_.image = image;
      co_return MakeError(ErrorKind::kConflict);
    }
  }
  slot_ = {desired, std::move(next)};
  co_return Status();
}

Task<Status> Membership::ObservePeers(bool is_counted) {
  ++issued_table_count_;
  CO_ASSIGN_OR_RETURN(SlotTable table,
                      co_await ReadSlotTable(volume_, table_, Priority::kHeartbeat));
  for (const SlotIndex index : table.GetIndexes()) {
    const bool is_unchanged = table[index].image == table_[index].image &&
                              table[index].value.state == table_[index].value.state &&
                              table[index].value.incarnation == table_[index].value.incarnation;
    missed_heartbeat_counts_[index] =
        is_unchanged ? missed_heartbeat_counts_[index] + (is_counted ? 1 : 0) : 0;
  }
  table_ = std::move(table);
  table_number_ = issued_table_count_;
  std::vector<Task<Status>> changes;
  for (const SlotIndex index : table_.GetIndexes()) {
    if (IsLive(table_[index]) && index != slot_index_ &&
        missed_heartbeat_counts_[index] >= kSuspicionHeartbeatCount) {
      changes.push_back(TakeOverPeer(index));
    } else if ((table_[index].is_backup || table_[index].value.state == SlotState::kQuarantined) &&
               !table_[index].is_damaged && is_counted &&
               missed_heartbeat_counts_[index] % kSuspicionHeartbeatCount == 1) {
      changes.push_back(RestoreSlot(index));
    }
  }
  // A later heartbeat repeats a change that has failed.
  co_await WhenAll(std::move(changes));
  co_return Status();
}

Task<Status> Membership::TakeOverPeer(SlotIndex index) {
  SlotEntry slot = table_[index];
  CO_ASSIGN_OR_RETURN(const bool is_taken,
                      co_await TakeOverSlot(channel_, index, slot, slot_.value.incarnation));
  CountBranch(is_taken ? "membership.takeover" : "membership.takeover_lost");
  if (is_taken) {
    spdlog::warn(
        "node {:?} took over node {:?} (slot {}, incarnation {}): no heartbeat during {} of its "
        "own",
        slot_.value.node_name, slot.value.node_name, index, slot.value.incarnation,
        missed_heartbeat_counts_[index]);
  }
  if (is_taken || slot.is_backup) {
    table_[index] = std::move(slot);
    missed_heartbeat_counts_[index] = 0;
  }
  co_return Status();
}

Task<Status> Membership::RestoreSlot(SlotIndex index) {
  // A sector that refuses writes looks valid, and ReadSlotTable skips a quarantined slot's backup.
  if (!table_[index].is_backup) {
    CO_ASSIGN_OR_RETURN(SlotEntry current, co_await ReadSlot(volume_, index));
    if (!current.is_backup || current.is_damaged) {
      co_return Status();
    }
    table_[index] = std::move(current);
  }
  SlotEntry slot = table_[index];
  CO_RETURN_IF_ERROR(
      co_await channel_.Replace<Slot>(Superblock::GetSlotAddress(index), slot, slot.value));
  co_return Status();
}

size_t Membership::GetLiveCount() const {
  return std::max<size_t>(1, std::ranges::count_if(table_, IsLive));
}

size_t Membership::GetRank() const {
  return std::count_if(table_.begin(), table_.begin() + slot_index_.GetValue(), IsLive);
}

Task<Result<std::optional<SlotIndex>>> Membership::FindSlot(Incarnation incarnation) {
  const auto find = [&](const SlotTable& table) -> std::optional<SlotIndex> {
    const auto slot = std::ranges::find(table, incarnation,
                                        [](const auto& other) { return other.value.incarnation; });
    return slot == table.end() ? std::nullopt : std::optional<SlotIndex>(slot - table.begin());
  };
  if (const std::optional<SlotIndex> index = find(table_)) {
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
  return std::ranges::any_of(table_, [](const StoredRecord<Slot>& slot) {
    return IsLive(slot) && slot.value.needs_space;
  });
}

Task<bool> Membership::WaitForHeartbeat() {
  if (!channel_.IsRevoked()) {
    // The timeout keeps callers' deadlines working while the device is unreachable.
    co_await heartbeat_queue_.WaitFor(volume_.GetSuperblock().GetHeartbeatInterval() * 2);
  }
  co_return !channel_.IsRevoked();
}

Task<std::optional<Membership::GracePeriod>> Membership::StartGracePeriod() {
  // The heartbeat count of a damaged slot is out of date, and would end the round early.
  const auto is_stale = [](const SlotEntry& slot) { return slot.is_damaged && IsLive(slot); };
  for (const uint64_t issued_count = issued_table_count_;
       table_number_ <= issued_count || std::ranges::any_of(table_, is_stale);) {
    if (!co_await WaitForHeartbeat()) {
      co_return std::nullopt;
    }
  }
  GracePeriod grace_period;
  for (const SlotIndex index : table_.GetIndexes()) {
    if (const Slot& slot = table_[index].value; IsLive(table_[index])) {
      grace_period.targets.push_back(
          {index, slot.incarnation, slot.heartbeat_count + kGracePeriodHeartbeatCount});
    }
  }
  co_return grace_period;
}

bool Membership::HasEnded(const GracePeriod& grace_period) const {
  return std::ranges::all_of(grace_period.targets, [&](const GracePeriod::HeartbeatTarget& target) {
    return HasLeft(target) || table_[target.slot].value.heartbeat_count >= target.heartbeat_count;
  });
}

bool Membership::HasMembershipChanged(const GracePeriod& grace_period) const {
  return std::ranges::any_of(grace_period.targets, [&](const GracePeriod::HeartbeatTarget& target) {
    return HasLeft(target);
  });
}

bool Membership::HasLeft(const GracePeriod::HeartbeatTarget& target) const {
  return !IsLive(table_[target.slot]) ||
         table_[target.slot].value.incarnation != target.incarnation;
}

}  // namespace diskbound
