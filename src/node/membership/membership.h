// One incarnation's membership of the cluster: the interface of this directory to the layers above.
#pragma once

#include "node/membership/grace_period.h"
#include "node/membership/key_rotator.h"

namespace diskbound {

// A takeover has these steps:
// 1. The victim's LeaseRenewer stops changing its slot.
// 2. A peer's FailureDetector counts the missed heartbeats, and changes the slot to kRecovering.
// 3. That peer's RecoveryScheduler runs RecoverSlot, which fences the victim and closes its
// journal.
// 4. If the victim resumes, its next renewal or commit fails and revokes its WriteChannel. Its
//    SessionManager then rejoins as a new incarnation.
class Membership {
 public:
  // `slot` has been acquired, and `table` read after that.
  Membership(WriteChannel& channel, SlotIndex slot_index, StoredRecord<Slot> slot, SlotTable table,
             LeaseRenewer::Callbacks callbacks);

  // Runs LeaseRenewer and FailureDetector until the channel is revoked.
  Task<> Run(std::function<void()> on_table_read);

  [[nodiscard]] SlotIndex GetSlotIndex() const { return slot_index_; }
  // The number of live slots, and at least 1.
  [[nodiscard]] size_t GetLiveCount() const;
  // Whether this node does the background work for `slot`, which has no live owner. Nodes whose
  // tables differ can disagree.
  [[nodiscard]] bool IsResponsibleFor(SlotIndex slot) const;
  // Returns the slot of `incarnation`, reading the table again if the last one has none.
  Task<Result<std::optional<SlotIndex>>> FindSlot(Incarnation incarnation);

  // Fails with EROFS if the device has reported the loss of an acknowledged write since the last
  // `fsck --repair`. If that write was a bitmap's, blocks that are in use appear free.
  [[nodiscard]] Status CheckNoLostWrite() const;

  // See FailureDetector.
  [[nodiscard]] const SlotTable& GetTable() const { return detector_.GetTable(); }
  [[nodiscard]] int GetMissedHeartbeatCount(SlotIndex slot) const {
    return detector_.GetMissedHeartbeatCount(slot);
  }
  Task<bool> WaitForHeartbeat() { return detector_.WaitForHeartbeat(); }

  // See ReadLease.
  [[nodiscard]] bool HasReadLease() const { return renewer_.HasReadLease(); }
  [[nodiscard]] std::optional<Instant> GetReadLeaseStart() const {
    return renewer_.GetReadLeaseStart();
  }
  // See LeaseRenewer.
  [[nodiscard]] Instant GetOverdueTime() const { return renewer_.GetOverdueTime(); }
  void AddUnlistedKeyRow(uint32_t row) { renewer_.AddUnlistedKeyRow(row); }

  // See KeyRotator.
  [[nodiscard]] bool CanRotateKey() const { return rotator_.CanRotateKey(); }
  Task<> RotateKey() { return rotator_.RotateKey(); }

  // See SpacePressure.
  void SignalPressure() { pressure_.Signal(); }
  void SignalUrgentPressure() { pressure_.SignalUrgently(); }
  [[nodiscard]] bool IsUnderUrgentPressure() const { return pressure_.IsUrgentOnAnyNode(); }
  [[nodiscard]] bool IsUnderPressure() const { return pressure_.IsSignaledByAnyNode(); }

  // See GracePeriod.
  Task<std::optional<GracePeriod>> StartGracePeriod() { return GracePeriod::Start(detector_); }
  [[nodiscard]] bool HasEnded(const GracePeriod& grace_period) const {
    return grace_period.HasEnded(detector_);
  }
  [[nodiscard]] bool HasEndedForResponsiveNodes(const GracePeriod& grace_period) const {
    return grace_period.HasEndedForResponsiveNodes(detector_);
  }
  [[nodiscard]] std::vector<SkippedNode> GetAwaitedNodes(const GracePeriod& grace_period) const {
    return grace_period.GetAwaitedNodes(detector_);
  }
  [[nodiscard]] bool HasMembershipChanged(const GracePeriod& grace_period) const {
    return grace_period.HasMembershipChanged(GetTable());
  }

  // Slot::heartbeat_count of the first report that will include a file opened now.
  [[nodiscard]] uint64_t GetNextReportNumber() const { return renewer_.GetNextReportNumber(); }

  // See OpenLists.
  OpenLists& GetOpenLists() { return open_lists_; }
  Task<Result<absl::flat_hash_set<BlockNumber>>> ReadOpenFiles() {
    return open_lists_.ReadOpenFiles(GetTable());
  }
  // Whether ReadOpenFiles covers every incarnation that can still commit. It omits a node in
  // recovery, whose journal may be open.
  [[nodiscard]] bool ListsAllWriters() const {
    return std::ranges::none_of(GetTable(), [](const SlotEntry& slot) {
      return slot.value.state == SlotState::kRecovering || slot.is_damaged;
    });
  }

 private:
  void RecordLostWrites();

  Volume& volume_;
  const SlotIndex slot_index_;
  OpenLists open_lists_;
  FailureDetector detector_;
  SpacePressure pressure_;
  LeaseRenewer renewer_;
  KeyRotator rotator_;
  bool has_lost_write_ = false;
};

}  // namespace diskbound
