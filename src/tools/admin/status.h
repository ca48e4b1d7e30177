// The state of the cluster, as any host can read it from the slot table.
#pragma once

#include "format/scrub_records.h"
#include "tools/admin/node_events.h"

namespace diskbound {

// Per second, between the last two heartbeats that were seen, by the node's own clock.
struct NodeRates {
  double creates = 0;
  double renames = 0;
  double unlinks = 0;
  double read_bytes = 0;
  double written_bytes = 0;
  double commits = 0;
  double conflicts = 0;
};

struct NodeStatus {
  // The size of the pool or, if the slot is quarantined, of the quarantine.
  [[nodiscard]] uint64_t GetPoolBytes() const {
    return uint64_t{slot.pool_block_count} * kBlockSize;
  }
  [[nodiscard]] double GetHeartbeatDelaySeconds() const {
    return slot.statistics.heartbeat_delay_microseconds / 1e6;
  }

  SlotIndex slot_index;
  Slot slot;
  // How long the monitor has seen no change of the slot. The nodes' clocks are not compared.
  Duration unchanged_duration{};
  // The slot is live and has changed within the last two heartbeat intervals.
  bool is_heartbeating = false;
  // Zero unless the node is heartbeating.
  NodeRates rates;
  // How far the node's clock is ahead of this host's, to within the time between two polls. Zero
  // unless the node is heartbeating.
  Duration clock_skew{};
  // Set only by StatusMonitor::Observe, once the node has stored one.
  std::optional<NodeReport> report;
};

// The counts are as of each node's last heartbeat.
struct VolumeStatus {
  // Returns null if no slot in use has `incarnation`.
  [[nodiscard]] const NodeStatus* FindNode(Incarnation incarnation) const;
  [[nodiscard]] size_t CountNodes(SlotState state) const;

  std::string uuid;
  Duration lease_period{};
  uint32_t slot_count = 0;
  uint32_t free_slot_count = 0;
  // The slots whose record is damaged or unreadable. The other fields use their backups.
  std::vector<SlotIndex> damaged_slots;
  // Each mount, unmount, rejoin and eviction uses one, and none is ever returned.
  uint64_t remaining_incarnation_count = 0;
  // At most a quarter of the incarnation numbers remain.
  bool is_low_on_incarnations = false;
  bool is_in_maintenance = false;
  // Any slot, even a free one, has a Slot::deferred_error_count.
  bool has_lost_write = false;

  uint64_t capacity_bytes = 0;
  // Includes deleted files that have not been reclaimed.
  uint64_t used_bytes = 0;
  // The capacity less what is used or quarantined. It includes `pool_bytes`.
  uint64_t free_bytes = 0;
  // The pools of live and of recovering nodes, as in statfs.
  uint64_t pool_bytes = 0;
  uint64_t quarantined_bytes = 0;
  // What `diskbound grow` would add.
  uint64_t growable_bytes = 0;
  uint64_t inode_count = 0;
  uint64_t orphan_count = 0;

  // Of the whole volume. Only StatusMonitor::Observe sets them.
  std::optional<ScrubResult> last_scrub;
  std::optional<ScrubResult> unfinished_scrub;

  // The slots that are not free.
  std::vector<NodeStatus> nodes;
};

// Each poll costs two reads, and one per slot that is damaged, or in use without heartbeats. It
// never writes.
class StatusMonitor {
 public:
  explicit StatusMonitor(const AdminVolume& volume)
      : volume_(volume), histories_(volume.superblock.slot_count) {}

  // The first call cannot tell who is heartbeating.
  Task<Result<VolumeStatus>> Poll();
  // Polls until every live node has heartbeated, or for two heartbeat intervals. Then reads each
  // node's report.
  Task<Result<VolumeStatus>> Observe();

 private:
  struct SlotHistory {
    std::optional<Slot> slot;
    Instant change_time{};
    bool has_changed = false;
    NodeRates rates;
    Duration clock_skew{};
  };

  NodeStatus TrackSlot(SlotIndex index, const Slot& slot);
  // Like TrackSlot, but uses the backup if `slot` is empty, which means damaged, or is older.
  // Returns nothing if neither has a value.
  Task<Result<std::optional<NodeStatus>>> ResolveSlot(SlotIndex index,
                                                      const std::optional<Slot>& slot);

  const AdminVolume& volume_;
  IndexedVector<SlotIndex, SlotHistory> histories_;
};

std::string_view GetSlotStateName(SlotState state);

}  // namespace diskbound
