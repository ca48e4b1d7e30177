// One incarnation's heartbeats, and its view of its peers.
#pragma once

#include <functional>

#include "node/membership/open_lists.h"

namespace diskbound {

// The number of an observer's own heartbeats, a heartbeat interval apart, during which a slot must
// stay unchanged to be taken over. A stall of the whole device stops the count.
inline constexpr int kSuspicionHeartbeatCount = 16;

// Changes a live slot to kRecovering. Returns false if `slot` was out of date.
Task<Result<bool>> TakeOverSlot(WriteChannel& channel, SlotIndex index, SlotEntry& slot,
                                Incarnation recoverer);

class Membership {
 public:
  struct Callbacks {
    // Fills in the usage and the statistics that the next heartbeat publishes.
    std::function<void(Slot&)> describe_node;
    // Protects the files that are open now. One call at a time; the lease is renewed meanwhile.
    std::function<Task<Result<OpenFileReport>>()> protect_open_files;
    // Called after each heartbeat, once the slot table has been read.
    std::function<void()> on_heartbeat;
    // Called at each heartbeat while this slot is damaged, which will end the incarnation.
    std::function<void()> on_slot_damage;
  };

  // The heartbeat counts that end a round, by slot.
  struct GracePeriod {
    struct HeartbeatTarget {
      SlotIndex slot;
      Incarnation incarnation;
      uint64_t heartbeat_count;
    };
    std::vector<HeartbeatTarget> targets;
  };

  // `slot` has been claimed, and `table` read after that.
  Membership(WriteChannel& channel, SlotIndex slot_index, StoredRecord<Slot> slot, SlotTable table);

  // Heartbeats and takes over silent peers until the channel is revoked. Revokes the channel when
  // a peer has taken this slot over, or when its sector stays damaged.
  Task<> Run(Callbacks callbacks);

  [[nodiscard]] SlotIndex GetSlotIndex() const { return slot_index_; }
  [[nodiscard]] const SlotTable& GetTable() const { return table_; }
  [[nodiscard]] size_t GetLiveCount() const;
  // The position of this node among the live slots.
  [[nodiscard]] size_t GetRank() const;
  // How many counted heartbeats of this node the slot has stayed unchanged for.
  [[nodiscard]] int GetMissedHeartbeatCount(SlotIndex slot) const {
    return missed_heartbeat_counts_[slot];
  }
  // Returns the slot of `incarnation`, reading the table again if the last one has none.
  Task<Result<std::optional<SlotIndex>>> FindSlot(Incarnation incarnation);

  // Makes every node heartbeat ten times as often, for the next few heartbeat intervals.
  void SignalPressure();
  [[nodiscard]] bool IsUnderPressure() const;

  // A round ends when every node that is live now has heartbeated three more times. By then it has
  // published every file that it had looked up before this call and still has open. Returns
  // nothing if the channel is revoked.
  Task<std::optional<GracePeriod>> StartGracePeriod();
  [[nodiscard]] bool HasEnded(const GracePeriod& grace_period) const;
  // Whether a node of `grace_period` has unmounted or been taken over.
  [[nodiscard]] bool HasMembershipChanged(const GracePeriod& grace_period) const;
  // Returns false if the channel is revoked.
  Task<bool> WaitForHeartbeat();

  OpenLists& GetOpenLists() { return open_lists_; }
  // The blocks of the open files that live nodes listed at their last heartbeats.
  Task<Result<absl::flat_hash_set<BlockNumber>>> ReadOpenFiles() {
    return open_lists_.ReadOpenFiles(table_);
  }

 private:
  [[nodiscard]] bool HasLeft(const GracePeriod::HeartbeatTarget& target) const;
  // Sends no command but those on this node's slot.
  Task<> RunRenewals();
  Task<> RunObserver();
  // Sets `report_`, unless that fails.
  Task<> PrepareReport();
  Task<Status> SendHeartbeat();
  // Fails with kRevoked if a peer has taken the slot over.
  Task<Status> RenewSlot(Slot next);
  // Reads the slot table and takes over silent peers. `is_counted` is set once per heartbeat
  // interval, so that the faster heartbeats under pressure do not shorten the lease.
  Task<Status> ObservePeers(bool is_counted);
  Task<Status> TakeOverPeer(SlotIndex index);
  // Copies a slot's backup to its sector, in case that accepts writes again.
  Task<Status> RestoreSlot(SlotIndex index);

  WriteChannel& channel_;
  Volume& volume_;
  const SlotIndex slot_index_;
  StoredRecord<Slot> slot_;
  Callbacks callbacks_;
  // What the next increment of the heartbeat count publishes.
  std::optional<OpenFileReport> report_;
  bool is_preparing_report_ = false;
  WaitQueue report_prepared_;
  // Set by a renewal that the observer has not followed with a read yet: whether it is counted.
  std::optional<bool> unobserved_renewal_;
  WaitQueue renewed_;
  SlotTable table_;
  IndexedVector<SlotIndex, int> missed_heartbeat_counts_;
  // The number of table reads that have been issued, and the number of the one in `table_`.
  uint64_t issued_table_count_ = 0;
  uint64_t table_number_ = 0;
  WaitQueue heartbeat_queue_;
  Instant pressure_end_{};
  OpenLists open_lists_;
};

}  // namespace diskbound
