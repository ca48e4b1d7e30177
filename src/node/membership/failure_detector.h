// Reads the slot table after each heartbeat, and takes over the peers whose leases have expired.
#pragma once

#include <functional>
#include <set>

#include "node/membership/slot_table.h"

namespace diskbound {

// How often two consecutive reads have shown different reports in a slot's sector, and in its
// backup.
struct ReportCounts {
  uint64_t sector_count = 0;
  uint64_t backup_count = 0;
};

// A takeover here only changes the slot to kRecovering, which fails the victim's next renewal.
// RecoveryScheduler then fences the victim and recovers the slot.
class FailureDetector {
 public:
  // `table` was read after `owner` had acquired `slot_index`.
  FailureDetector(WriteChannel& channel, SlotIndex slot_index, const Slot& owner, SlotTable table);

  // Calls `on_table_read` after each read of the slot table and each takeover. Returns when the
  // channel is revoked.
  Task<> Run(std::function<void()> on_table_read);

  // Reports that this node has renewed its lease. `is_counted` is set once per heartbeat interval,
  // so that the faster heartbeats under space pressure do not shorten the peers' leases.
  void NotifyRenewal(bool is_counted);
  // Makes Run return. Requires a revoked channel.
  void NotifyRevocation();

  [[nodiscard]] const SlotTable& GetTable() const { return table_; }
  // The number of this node's counted heartbeats during which `slot` has stayed unchanged.
  [[nodiscard]] int GetMissedHeartbeatCount(SlotIndex slot) const {
    return missed_heartbeat_counts_[slot];
  }
  [[nodiscard]] ReportCounts GetReportCounts(SlotIndex slot) const { return report_counts_[slot]; }
  // Reads of the slot table are numbered from 1. These are the last one issued, and the one that
  // GetTable() returns.
  [[nodiscard]] uint64_t GetIssuedReadNumber() const { return issued_read_number_; }
  [[nodiscard]] uint64_t GetCompletedReadNumber() const { return completed_read_number_; }

  // Waits for the next read of the slot table, for at most two heartbeat intervals. Returns false
  // if the channel is revoked.
  Task<bool> WaitForHeartbeat();

 private:
  Task<Status> ObservePeers(bool is_counted);
  void UpdateTable(SlotTable table, bool is_counted);
  // Runs in the background, because a slow sector must not stop the reads of the table.
  Task<> ChangeSlot(SlotIndex index, Task<Status> change);
  // Stores `slot` unless a read has shown a later value meanwhile.
  void StoreSlot(SlotIndex index, SlotEntry slot);
  Task<Status> TakeOverPeer(SlotIndex index, SlotEntry slot);
  // If the slot's backup supersedes its sector, copies it there, in case writes succeed again.
  Task<Status> RestoreSlot(SlotIndex index, SlotEntry slot);

  WriteChannel& channel_;
  Volume& volume_;
  const SlotIndex slot_index_;
  const Incarnation incarnation_;
  const std::string node_name_;
  SlotTable table_;
  IndexedVector<SlotIndex, int> missed_heartbeat_counts_;
  // Like `missed_heartbeat_counts_`, except that an eviction does not reset them.
  IndexedVector<SlotIndex, int> silent_interval_counts_;
  IndexedVector<SlotIndex, ReportCounts> report_counts_;
  std::set<SlotIndex> changing_slots_;
  std::function<void()> on_table_read_;
  uint64_t issued_read_number_ = 0;
  uint64_t completed_read_number_ = 0;
  // Whether a renewal, and a counted one, has been reported since the last read was issued.
  bool has_renewal_ = false;
  bool has_counted_renewal_ = false;
  WaitQueue renewed_;
  WaitQueue table_read_;
};

}  // namespace diskbound
