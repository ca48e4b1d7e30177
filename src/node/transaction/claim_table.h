// First-come, first-served ordering of the nodes that contend for one record or write lock.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "format/node_records.h"
#include "node/transaction/peer_claims.h"
#include "node/volume/write_channel.h"

namespace diskbound {

// This node's last read of the slot table.
struct SlotView {
  SlotIndex own_index;
  size_t slot_count = 0;
  std::function<const Slot&(SlotIndex)> get_slot;
  std::function<int(SlotIndex)> get_missed_heartbeat_count;
};

// A node with a high latency never wins a compare-and-write on a record that peers keep changing,
// but it can always write its own ClaimList. Tickets work as in Lamport's bakery algorithm. Claims
// affect only progress: a peer that misses one costs its owner another attempt. See
// journal/starvation.md and journal/starvation-limits.md.
class ClaimTable {
 public:
  // A claim is withdrawn once it has no handle and its duration has passed.
  using Handle = std::unique_ptr<ClaimTable, std::function<void(ClaimTable*)>>;

  // An operation makes a claim once it has been contending for this long.
  static constexpr Duration kStarvationTime = std::chrono::milliseconds(100);

  explicit ClaimTable(Volume& volume)
      : volume_(volume), peers_(volume), changed_(volume.GetRuntime()) {}

  // Writes claims through `channel` until it is closed. At other times they have no effect.
  Task<> Run(WriteChannel& channel, SlotView slots);

  // The epoch record. No node begins a cut while it is claimed, up to a timeout.
  [[nodiscard]] ClaimKey GetCutKey() const;

  [[nodiscard]] Handle AddClaim(ClaimKey key);
  // First reads the table, so that the claim follows those that peers have made by now.
  Task<Handle> AddLastClaim(ClaimKey key);
  // Keeps a claim on `key` for `duration` from now, which replaces any earlier duration.
  void SetClaimDuration(ClaimKey key, Duration duration);
  // Follows a commit that has changed `key`, and ends that duration. With `has_successor`, the
  // claim stays for a few more of this node's transactions, since a handover takes longer than one.
  void RecordCommit(ClaimKey key, bool has_successor);
  [[nodiscard]] bool HasOwnClaim(ClaimKey key) const { return claims_.contains(key); }
  [[nodiscard]] bool HasPeerClaim(ClaimKey key) const;
  // Returns when a command that is sent next is likely to execute after peers have seen the claims.
  Task<> WaitUntilVisible();

  // Reads the peers' claims, unless a read is running or less than `max_age` old.
  Task<> Refresh(Duration max_age);
  // Counts an attempt of a transaction. Reads the table in the background if a poll is due.
  void RecordAttempt();
  // The number of peers' claims on `key` that precede every claim of this node on `related_keys`.
  [[nodiscard]] size_t CountPredecessors(ClaimKey key,
                                         std::span<const ClaimKey> related_keys) const;
  // A transaction ignores the claims on `key` once none of them has ended for this long.
  [[nodiscard]] Duration GetMaxYieldTime(ClaimKey key) const;
  // Waits until CountPredecessors is 0, for at most kStarvationTime plus a poll of the table.
  Task<> WaitForPredecessors(ClaimKey key, std::span<const ClaimKey> related_keys);
  // Waits until no node claims `key`. Returns false if `channel` is revoked, or at once if another
  // task is waiting with the same `waiter_id`.
  Task<bool> WaitUntilUnclaimed(WriteChannel& channel, ClaimKey key, SectorNumber waiter_id);

  // The latency in the slot of `incarnation`, or zero if it has stopped heartbeating.
  [[nodiscard]] Duration GetPeerLatency(Incarnation incarnation) const;
  // Whether this node's latency is many times that of most peers.
  [[nodiscard]] bool IsSlowNode() const;

 private:
  struct OwnClaim {
    uint64_t ticket = 0;
    size_t handle_count = 0;
    Instant expiry_time{};
    // When an operation last asked for the claim.
    Instant request_time{};
    std::optional<Instant> first_commit_time;
  };

  [[nodiscard]] uint32_t GetRecordIndex() const;
  // Adds the claim if it is missing, and wakes RunRecordWriter.
  OwnClaim& EditClaim(ClaimKey key);
  void ReleaseHandle(ClaimKey key);
  // Removes the claims that have ended, and returns the oldest others.
  std::vector<Claim> CollectClaims();
  // Keeps this node's record at `address` current for as long as it has claims.
  Task<> RunRecordWriter(WriteChannel& channel);

  Volume& volume_;
  PeerClaims peers_;
  // Both are set during Run.
  WriteChannel* channel_ = nullptr;
  std::optional<SlotView> slots_;
  // The channel of the running RunRecordWriter, if any.
  const WriteChannel* writer_channel_ = nullptr;
  std::map<ClaimKey, OwnClaim> claims_;
  StoredRecord<ClaimList> record_;
  std::set<SectorNumber> waiter_ids_;
  WaitQueue changed_;
  // When the last write of `record_` was issued.
  Instant write_time_{};
  uint64_t last_ticket_ = 0;
  // Since RecordAttempt last started a read.
  uint64_t attempt_count_ = 0;
};

}  // namespace diskbound
