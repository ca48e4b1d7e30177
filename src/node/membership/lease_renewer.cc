#include "node/membership/lease_renewer.h"

#include "base/coverage.h"
#include "format/slot_state.h"

namespace diskbound {
namespace {

// A renewal without an answer is sent again after this many heartbeat intervals.
constexpr int kRepeatIntervalCount = 5;

// The first answer to the copies of one compare-and-write.
struct Renewal {
  explicit Renewal(Runtime& runtime) : answered(runtime) {}

  Event answered;
  Result<bool> is_swapped;
};

Task<> SendRenewal(WriteChannel& channel, SectorNumber sector, Sector expected, Sector desired,
                   std::shared_ptr<Renewal> renewal) {
  Result<bool> is_swapped =
      co_await channel.Swap(sector, expected, desired, Priority::kHeartbeat, LateSwap::kTolerated);
  if (!renewal->answered.IsSet()) {
    renewal->is_swapped = std::move(is_swapped);
    renewal->answered.Set();
  }
}

}  // namespace

LeaseRenewer::LeaseRenewer(WriteChannel& channel, SlotIndex slot_index, StoredRecord<Slot> slot,
                           FailureDetector& detector, const SpacePressure& pressure,
                           Callbacks callbacks)
    : channel_(channel),
      volume_(channel.GetVolume()),
      slot_index_(slot_index),
      slot_(std::move(slot)),
      detector_(detector),
      pressure_(pressure),
      callbacks_(std::move(callbacks)),
      reporter_(channel, callbacks_.protect_open_files) {
  CHECK(slot_.value.state == SlotState::kLive);
}

Task<> LeaseRenewer::Run() {
  const Runtime& runtime = volume_.GetRuntime();
  const Duration interval = volume_.GetSuperblock().GetHeartbeatInterval();
  next_counted_time_ = runtime.Now() + interval;
  Instant undamaged_time = runtime.Now();
  while (!channel_.IsRevoked() && CheckOwnership(detector_.GetTable()[slot_index_].value)) {
    const Status status = co_await SendHeartbeat(sector_series_, &LeaseRenewer::RenewSlot);
    const bool is_damaged = IsDamage(status) || detector_.GetTable()[slot_index_].is_damaged;
    if (!status || is_damaged) {
      StartBackupHeartbeats();
    } else if (last_delay_ < interval && AreKeysPublished()) {
      needs_backup_ = false;
    }
    if (is_damaged && is_backup_damaged_) {
      callbacks_.on_slot_damage();
      if (runtime.Now() - undamaged_time >= volume_.GetTiming().max_slot_damage_time) {
        CountBranch("membership.damaged_slot_left");
        channel_.Revoke(fmt::format("slot {} and its backup are damaged", slot_index_));
      }
    } else {
      undamaged_time = runtime.Now();
    }
    co_await SleepUntilDue(sector_series_);
  }
  detector_.NotifyRevocation();
}

void LeaseRenewer::AddUnlistedKeyRow(uint32_t row) {
  static_assert(kKeyRowCount <= std::numeric_limits<decltype(unlisted_key_rows_)>::digits);
  CHECK(row < kKeyRowCount);
  unlisted_key_rows_ |= 1U << row;
  // If the slot's sector fails later, a node that joins reads only the backup.
  StartBackupHeartbeats();
}

void LeaseRenewer::SetReservationKeys(uint64_t key, uint64_t second_key) {
  reservation_key_ = key;
  second_reservation_key_ = second_key;
  keys_report_number_ = reporter_.GetNextNumber();
  StartBackupHeartbeats();
}

void LeaseRenewer::StartBackupHeartbeats() {
  needs_backup_ = true;
  if (!std::exchange(is_backup_running_, true)) {
    channel_.GetTasks().Spawn(RunBackupHeartbeats());
  }
}

Task<> LeaseRenewer::RunBackupHeartbeats() {
  while (needs_backup_ && !channel_.IsRevoked()) {
    CountBranch("membership.backup_heartbeat");
    const Status status = co_await SendHeartbeat(backup_series_, &LeaseRenewer::RenewBackup);
    is_backup_damaged_ = IsDamage(status);
    co_await SleepUntilDue(backup_series_);
  }
  is_backup_damaged_ = false;
  is_backup_running_ = false;
}

Task<> LeaseRenewer::SleepUntilDue(const HeartbeatSeries& series) {
  const Runtime& runtime = volume_.GetRuntime();
  const Duration step =
      volume_.GetSuperblock().GetHeartbeatInterval() / SpacePressure::kHeartbeatRateFactor;
  size_t step_count = 0;
  // Until the slot has the report of a lost write, peers can allocate a block twice.
  const auto has_unstored_report = [&] {
    return slot_.value.deferred_error_count == 0 && volume_.GetDevice().GetDeferredErrorCount() > 0;
  };
  while (co_await channel_.Sleep(std::min(step, series.due_time - runtime.Now())) &&
         runtime.Now() < series.due_time && !pressure_.IsHeartbeatDue(++step_count) &&
         !has_unstored_report()) {
  }
}

Task<Status> LeaseRenewer::SendHeartbeat(HeartbeatSeries& series, WriteFunction write) {
  const Instant start = volume_.GetRuntime().Now();
  if (start >= series.due_time) {
    series.due_time = start + volume_.GetSuperblock().GetHeartbeatInterval();
  }
  // A report that is not ready in time goes into a later heartbeat.
  co_await reporter_.RequestReport();
  if (reporter_.GetLatestReport().number >= series.min_report_number) {
    if (reporter_.GetLatestReport().number >
        std::max(sector_series_.report.number, backup_series_.report.number)) {
      latest_report_time_ = start;
    }
    series.report = reporter_.GetLatestReport();
    series.report_time = latest_report_time_;
  }
  Slot next = slot_.value;
  next.reservation_key = reservation_key_;
  next.second_reservation_key = second_reservation_key_;
  next.deferred_error_count =
      std::max(next.deferred_error_count, volume_.GetDevice().GetDeferredErrorCount());
  next.needs_space = pressure_.IsSignaledLocally();
  next.needs_space_urgently = pressure_.IsUrgentLocally();
  next.unlisted_key_rows = unlisted_key_rows_;
  next.statistics.heartbeat_delay_microseconds =
      std::min<int64_t>(last_delay_.count() / 1000, UINT32_MAX);
  callbacks_.describe_node(next);
  // Any new image renews the lease, but only `heartbeat_count` advances grace periods.
  next.heartbeat_count = series.report.number;
  next.open_list_version = series.report.report.open_list_version;
  next.open_inodes = series.report.report.open_inodes;
  const Status status = co_await (this->*write)(std::move(next));
  series.min_report_number = reporter_.GetNextNumber();
  if (status) {
    series.written_report_number = series.report.number;
    // A takeover compares the image of the slot's sector, but only the backup's `heartbeat_count`.
    const bool is_backup = &series == &backup_series_;
    renewal_time_ = std::max(renewal_time_, is_backup ? series.report_time : start);
    NotifyDetector(start);
  }
  co_return status;
}

void LeaseRenewer::NotifyDetector(Instant time) {
  const bool is_counted = time >= next_counted_time_;
  if (is_counted) {
    next_counted_time_ = time + volume_.GetSuperblock().GetHeartbeatInterval();
  }
  detector_.NotifyRenewal(is_counted);
}

Status LeaseRenewer::CheckOwnership(const Slot& current) {
  if (GetSlotProgress(current) <= GetSlotProgress(slot_.value)) {
    return {};
  }
  CountBranch("membership.slot_lost");
  channel_.Revoke("a peer took over the slot");
  return MakeError(ErrorKind::kRevoked);
}

Task<Status> LeaseRenewer::RenewBackup(Slot next) {
  CO_RETURN_IF_ERROR(CheckOwnership(detector_.GetTable()[slot_index_].value));
  CO_ASSIGN_OR_RETURN(
      const Slot current,
      co_await AdvanceSlotBackup(channel_, slot_index_, std::move(next), Priority::kHeartbeat));
  co_return CheckOwnership(current);
}

Task<Result<bool>> LeaseRenewer::SwapSlot(const Sector& desired) {
  Runtime& runtime = volume_.GetRuntime();
  const Duration interval = volume_.GetSuperblock().GetHeartbeatInterval();
  const SectorNumber sector = Superblock::GetSlotAddress(slot_index_).sector;
  const Instant start = runtime.Now();
  const auto renewal = std::make_shared<Renewal>(runtime);
  channel_.GetTasks().Spawn(SendRenewal(channel_, sector, slot_.image, desired, renewal));
  for (int interval_count = 1; !co_await renewal->answered.WaitFor(interval); ++interval_count) {
    StartBackupHeartbeats();
    // A delay that the previous heartbeat had too is no stall, so the peers' leases keep running.
    if (runtime.Now() - start <= last_delay_ &&
        last_delay_ <= volume_.GetTiming().max_steady_heartbeat_delay) {
      NotifyDetector(runtime.Now());
    }
    // A command's timeout is nearly as long as peers wait, and the backup may be damaged. The first
    // copy stays in flight, because it may only be slow.
    if (interval_count == kRepeatIntervalCount) {
      CountBranch("membership.heartbeat_repeated");
      channel_.GetTasks().Spawn(SendRenewal(channel_, sector, slot_.image, desired, renewal));
    }
  }
  last_delay_ = runtime.Now() - start;
  co_return renewal->is_swapped;
}

Task<Status> LeaseRenewer::RenewSlot(Slot next) {
  const RecordAddress address = Superblock::GetSlotAddress(slot_index_);
  const Sector desired = volume_.MakePlainImage(address, EncodeBody(next));
  const Instant send_time = volume_.GetRuntime().Now();
  CO_ASSIGN_OR_RETURN(const bool is_swapped, co_await SwapSlot(desired));
  if (!is_swapped) {
    // The other copy may have been first, or an earlier renewal that was refused may have landed.
    Sector image;
    CO_RETURN_IF_ERROR(co_await volume_.Read(address.sector, image, Priority::kHeartbeat));
    CO_ASSIGN_OR_RETURN(const Slot current, volume_.DecodePlainRecord<Slot>(address, image));
    CO_RETURN_IF_ERROR(CheckOwnership(current));
    if (image != desired) {
      slot_.image = image;
      co_return MakeError(ErrorKind::kConflict);
    }
  }
  slot_ = {desired, std::move(next)};
  read_lease_.RecordHeartbeat(send_time);
  co_return Status();
}

}  // namespace diskbound
