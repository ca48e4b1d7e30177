// One incarnation's heartbeats, and its view of its peers.
#pragma once

#include <functional>

#include "membership/open_lists.h"

namespace diskbound {

// The number of an observer's own heartbeats, a heartbeat interval apart, during which a slot must
// stay unchanged to be taken over. A stall of the whole device stops the count.
inline constexpr int kSuspicionHeartbeatCount = 16;

// Changes a live slot to kRecovering. Returns false if the slot no longer has `slot.image`.
Task<Result<bool>> TakeOverSlot(WriteChannel& channel, uint32_t index, BareRecord<Slot>& slot,
                                Incarnation recoverer);

class Membership {
 public:
  struct Callbacks {
    // Fills in what the next heartbeat publishes, and returns the open files, sorted.
    std::function<std::vector<InodeBlock>(Slot&)> describe_node;
    // Called after each heartbeat, once the slot table has been read.
    std::function<void()> on_heartbeat;
  };

  // The heartbeat counts that end a round, by slot.
  struct Round {
    struct Goal {
      uint32_t slot;
      Incarnation incarnation;
      uint64_t heartbeat_count;
    };
    std::vector<Goal> goals;
  };

  // `slot` has been claimed, and `table` read after that.
  Membership(WriteChannel& channel, uint32_t slot_index, BareRecord<Slot> slot, SlotTable table);

  // Heartbeats and takes over silent peers until the channel is revoked. Revokes the channel when
  // a peer has taken this slot over.
  Task<> Run(Callbacks callbacks);

  [[nodiscard]] uint32_t GetSlotIndex() const { return slot_index_; }
  [[nodiscard]] const SlotTable& GetTable() const { return table_; }
  [[nodiscard]] size_t GetLiveCount() const;
  // The position of this node among the live slots.
  [[nodiscard]] size_t GetRank() const;
  // How many counted heartbeats of this node the slot has stayed unchanged for.
  [[nodiscard]] int GetSilence(uint32_t slot) const { return silence_[slot]; }
  // Returns the slot of `incarnation`, reading the table again if the last one has none.
  Task<Result<std::optional<uint32_t>>> FindSlot(Incarnation incarnation);

  // Makes every node heartbeat ten times as often, for the next few heartbeat intervals.
  void SignalPressure();
  [[nodiscard]] bool IsUnderPressure() const;

  // A round ends when every node that is live now has heartbeated three more times. By then it has
  // published every file that it had looked up before this call and still has open. Returns
  // nothing if the channel is revoked.
  Task<std::optional<Round>> StartRound();
  // With `skips_silent_nodes`, a node that has missed a few heartbeats is not waited for.
  [[nodiscard]] bool HasEnded(const Round& round, bool skips_silent_nodes) const;
  // Whether a node of `round` has unmounted or been taken over.
  [[nodiscard]] bool HasDeparture(const Round& round) const;
  // Returns false if the channel is revoked.
  Task<bool> WaitForHeartbeat();

  // The blocks of the files that live nodes had open at their last heartbeats.
  Task<Result<absl::flat_hash_set<uint64_t>>> ReadOpenFiles() {
    return open_lists_.ReadOpenFiles(table_);
  }

 private:
  [[nodiscard]] bool HasLeft(const Round::Goal& goal) const;
  Task<Status> SendHeartbeat(const Callbacks& callbacks);
  // Returns false if a peer has changed the slot.
  Task<Result<bool>> RenewSlot(Slot next);
  // Reads the slot table and takes over silent peers. `is_counted` is set once per heartbeat
  // interval, so that the faster heartbeats under pressure do not shorten the lease.
  Task<Status> ObservePeers(bool is_counted);

  WriteChannel& channel_;
  Volume& volume_;
  const uint32_t slot_index_;
  BareRecord<Slot> slot_;
  SlotTable table_;
  std::vector<int> silence_;
  // The number of table reads that have been issued, and the number of the one in `table_`.
  uint64_t issued_table_count_ = 0;
  uint64_t table_number_ = 0;
  WaitQueue heartbeat_queue_;
  Instant pressure_end_{};
  OpenLists open_lists_;
};

}  // namespace diskbound
