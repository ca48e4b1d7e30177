// Sends one incarnation's heartbeats: the compare-and-writes of its slot that renew its lease.
#pragma once

#include "node/membership/open_file_reporter.h"
#include "node/membership/read_lease.h"
#include "node/membership/space_pressure.h"

namespace diskbound {

// A heartbeat waits for other I/O for at most a quarter of an interval. While the slot's sector is
// late or fails, the heartbeats also go to the slot's backup, so that one sector costs neither the
// lease nor the progress of grace periods.
class LeaseRenewer {
 public:
  struct Callbacks {
    // Fills in the usage and the statistics that the next heartbeat reports.
    std::function<void(Slot&)> describe_node;
    OpenFileReporter::ReportFunction protect_open_files;
    // Called at each heartbeat while the slot and its backup are damaged, which will end the
    // incarnation.
    std::function<void()> on_slot_damage;
  };

  // `slot` has been acquired at `slot_index`.
  LeaseRenewer(WriteChannel& channel, SlotIndex slot_index, StoredRecord<Slot> slot,
               FailureDetector& detector, const SpacePressure& pressure, Callbacks callbacks);

  // Heartbeats until the channel is revoked. Revokes it when a peer has taken the slot over, or
  // when both the slot's sector and its backup stay damaged.
  Task<> Run();

  [[nodiscard]] uint64_t GetNextReportNumber() const { return reporter_.GetNextNumber(); }
  [[nodiscard]] bool HasReadLease() const { return read_lease_.IsValid(); }
  [[nodiscard]] std::optional<Instant> GetReadLeaseStart() const {
    return read_lease_.GetStartTime();
  }
  // At least two heartbeat intervals before a peer that sees the heartbeats can take the node over.
  [[nodiscard]] Instant GetOverdueTime() const {
    return renewal_time_ + volume_.GetTiming().renewal_overdue_time;
  }
  // Sets the bit of `row` in Slot::unlisted_key_rows of every later heartbeat.
  void AddUnlistedKeyRow(uint32_t row);
  [[nodiscard]] uint64_t GetReservationKey() const { return reservation_key_; }
  // Puts the keys into every later heartbeat.
  void SetReservationKeys(uint64_t key, uint64_t second_key);
  // Whether the slot and its backup both have those keys, so that every takeover finds them.
  [[nodiscard]] bool AreKeysPublished() const {
    return std::min(sector_series_.written_report_number, backup_series_.written_report_number) >=
           keys_report_number_;
  }

 private:
  // The heartbeats in one of the two sectors.
  struct HeartbeatSeries {
    // What the last heartbeat carried.
    NumberedReport report;
    // The start of the first heartbeat of either series that carried `report`.
    Instant report_time{};
    // GracePeriod requires that a report be started after the previous heartbeat of its series.
    uint64_t min_report_number = 0;
    // The number of the last report that is known to have been written.
    uint64_t written_report_number = 0;
    // When the next heartbeat is due without space pressure.
    Instant due_time{};
  };
  using WriteFunction = Task<Status> (LeaseRenewer::*)(Slot);

  void StartBackupHeartbeats();
  Task<> RunBackupHeartbeats();
  Task<Status> SendHeartbeat(HeartbeatSeries& series, WriteFunction write);
  Task<> SleepUntilDue(const HeartbeatSeries& series);
  // Has the detector read the slot table, and count `time` if it begins a new heartbeat interval.
  void NotifyDetector(Instant time);
  // Both fail with kRevoked if a peer has taken the slot over.
  Task<Status> RenewSlot(Slot next);
  Task<Status> RenewBackup(Slot next);
  Task<Result<bool>> SwapSlot(const Sector& desired);
  // Revokes the channel if `current` is a value of the slot from after a takeover.
  Status CheckOwnership(const Slot& current);

  WriteChannel& channel_;
  Volume& volume_;
  const SlotIndex slot_index_;
  StoredRecord<Slot> slot_;
  FailureDetector& detector_;
  const SpacePressure& pressure_;
  Callbacks callbacks_;
  OpenFileReporter reporter_;
  ReadLease read_lease_{channel_, slot_index_, slot_.value};
  HeartbeatSeries sector_series_;
  HeartbeatSeries backup_series_;
  Instant next_counted_time_{};
  // The `report_time` of the latest report that a heartbeat has carried.
  Instant latest_report_time_{};
  // When the latest acknowledged heartbeat that a takeover cannot overlook was started.
  Instant renewal_time_ = volume_.GetRuntime().Now();
  // How long the last compare-and-write of the slot's sector took.
  Duration last_delay_{};
  uint64_t reservation_key_ = slot_.value.reservation_key;
  uint64_t second_reservation_key_ = 0;
  // Every heartbeat from this report on has those keys. Peers prefer the value with the later
  // report.
  uint64_t keys_report_number_ = 0;
  uint32_t unlisted_key_rows_ = 0;
  bool needs_backup_ = false;
  bool is_backup_running_ = false;
  bool is_backup_damaged_ = false;
};

}  // namespace diskbound
