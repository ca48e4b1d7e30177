#include "tools/admin/status.h"

#include <algorithm>

#include "format/slot_state.h"
#include "tools/admin/volume_record.h"

namespace diskbound {
namespace {

constexpr int kPollsPerHeartbeat = 10;
constexpr size_t kReadConcurrency = 32;

NodeRates ComputeRates(const NodeStatistics& earlier, const NodeStatistics& later) {
  const double seconds = (later.wall_time - earlier.wall_time) / 1e9;
  // The node's clock may have stepped back.
  if (seconds <= 0) {
    return {};
  }
  const auto compute_rate = [&](uint64_t NodeStatistics::* count) {
    return (later.*count - std::min(earlier.*count, later.*count)) / seconds;
  };
  return {.creates = compute_rate(&NodeStatistics::create_count),
          .renames = compute_rate(&NodeStatistics::rename_count),
          .unlinks = compute_rate(&NodeStatistics::unlink_count),
          .read_bytes = compute_rate(&NodeStatistics::read_bytes),
          .written_bytes = compute_rate(&NodeStatistics::written_bytes),
          .commits = compute_rate(&NodeStatistics::commit_count),
          .conflicts = compute_rate(&NodeStatistics::conflict_count)};
}

uint64_t SubtractSaturating(uint64_t minuend, uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

// Whether the slot is live and has not yet been seen unchanged for kLateHeartbeatCount
// heartbeat intervals.
bool MayBeHeartbeating(const NodeStatus& node, const Superblock& superblock) {
  return node.slot.state == SlotState::kLive &&
         node.unchanged_duration < kLateHeartbeatCount * superblock.GetHeartbeatInterval();
}

}  // namespace

std::string_view GetSlotStateName(SlotState state) {
  constexpr std::array kNames = {"free", "live", "recovering", "quarantined"};
  return kNames[static_cast<size_t>(state)];
}

const NodeStatus* VolumeStatus::FindNode(Incarnation incarnation) const {
  const auto found = std::ranges::find(
      nodes, incarnation, [](const NodeStatus& node) { return node.slot.incarnation; });
  return found == nodes.end() ? nullptr : &*found;
}

size_t VolumeStatus::CountNodes(SlotState state) const {
  return std::ranges::count(nodes, state, [](const NodeStatus& node) { return node.slot.state; });
}

NodeStatus StatusMonitor::TrackSlot(SlotIndex index, const Slot& slot) {
  SlotHistory& history = histories_[index];
  const Instant now = volume_.runtime.Now();
  if (!history.slot || history.slot->incarnation != slot.incarnation) {
    history = {.slot = slot, .change_time = now};
  } else if (history.slot->heartbeat_count < slot.heartbeat_count) {
    history = {.slot = slot,
               .change_time = now,
               .has_changed = true,
               .rates = ComputeRates(history.slot->statistics, slot.statistics),
               .clock_skew = Duration(slot.statistics.wall_time - volume_.runtime.GetWallTime())};
  }
  NodeStatus node = {
      .slot_index = index, .slot = slot, .unchanged_duration = now - history.change_time};
  node.is_heartbeating = history.has_changed && MayBeHeartbeating(node, volume_.superblock);
  node.rates = node.is_heartbeating ? history.rates : NodeRates();
  node.clock_skew = node.is_heartbeating ? history.clock_skew : Duration();
  return node;
}

Task<Result<std::optional<NodeStatus>>> StatusMonitor::ResolveSlot(
    SlotIndex index, const std::optional<Slot>& slot) {
  std::optional<NodeStatus> node;
  if (slot) {
    node = TrackSlot(index, *slot);
    // Otherwise the heartbeats or a recovery may be advancing only the backup.
    if (slot->state == SlotState::kFree ||
        (MayBeHeartbeating(*node, volume_.superblock) &&
         node->unchanged_duration <= volume_.superblock.GetHeartbeatInterval() &&
         !HasLaterHeartbeat(*histories_[index].slot, *slot))) {
      co_return node;
    }
  }
  CO_ASSIGN_OR_RETURN(const std::optional<Slot> backup, co_await volume_.ReadSlotBackup(index));
  if (backup && (!slot || HasLaterHeartbeat(*backup, *slot))) {
    // The first heartbeat that is seen in the backup may be old.
    if (slot && !HasLaterHeartbeat(*histories_[index].slot, *slot)) {
      histories_[index].slot = backup;
      histories_[index].change_time = volume_.runtime.Now();
    }
    co_return TrackSlot(index, *backup);
  }
  if (!backup || backup->incarnation != slot->incarnation ||
      GetSlotProgress(*backup) <= GetSlotProgress(*slot)) {
    co_return node;
  }
  co_return NodeStatus{
      .slot_index = index, .slot = *backup, .unchanged_duration = node->unchanged_duration};
}

Task<Result<VolumeStatus>> StatusMonitor::Poll() {
  const Superblock& superblock = volume_.superblock;
  CO_ASSIGN_OR_RETURN(const VolumeRecord record, co_await ReadVolumeRecord(volume_));
  CO_ASSIGN_OR_RETURN(const Bytes table, co_await volume_.ReadSlotTable());
  VolumeStatus status = {.uuid = volume_.FormatUuid(),
                         .lease_period = superblock.lease_period,
                         .slot_count = superblock.slot_count,
                         .remaining_incarnation_count = SubtractSaturating(
                             superblock.journal_capacity, record.next_incarnation.GetValue()),
                         .is_in_maintenance = record.is_in_maintenance,
                         .capacity_bytes = superblock.GetCapacity(record.group_count) * kBlockSize};
  status.is_low_on_incarnations =
      status.remaining_incarnation_count <= superblock.journal_capacity / 4;
  status.growable_bytes = SubtractSaturating(
      superblock.GetCapacity(volume_.GetMaxGroupCount()) * kBlockSize, status.capacity_bytes);

  SpaceTotals totals;
  const IndexedVector<SlotIndex, std::optional<Slot>> slots = volume_.DecodeSlotTable(table);
  for (const SlotIndex index : slots.GetIndexes()) {
    if (!slots[index]) {
      status.damaged_slots.push_back(index);
    }
    CO_ASSIGN_OR_RETURN(std::optional<NodeStatus> node, co_await ResolveSlot(index, slots[index]));
    if (!node) {
      continue;
    }
    totals.AddSlot(node->slot, node->slot.usage);
    status.has_lost_write |= node->slot.deferred_error_count > 0;
    status.orphan_count += node->slot.orphan_count;
    if (node->slot.state == SlotState::kLive || node->slot.state == SlotState::kRecovering) {
      status.orphan_count += node->slot.open_orphan_count;
    }
    if (node->slot.state != SlotState::kFree) {
      status.nodes.push_back(std::move(*node));
    } else if (slots[index]) {
      ++status.free_slot_count;
    }
  }
  // One node's heartbeat can show a deletion before another's shows the creation.
  status.used_bytes = std::max<int64_t>(totals.usage.block_count, 0) * kBlockSize;
  status.inode_count = std::max<int64_t>(totals.usage.inode_count, 0);
  status.pool_bytes = totals.pool_block_count * kBlockSize;
  status.quarantined_bytes = totals.quarantined_block_count * kBlockSize;
  status.free_bytes =
      totals.GetFreeBlockCount(superblock.GetCapacity(record.group_count)) * kBlockSize;
  co_return status;
}

Task<Result<VolumeStatus>> StatusMonitor::Observe() {
  const Duration interval = volume_.superblock.GetHeartbeatInterval();
  const auto is_undecided = [&](const NodeStatus& node) {
    return !node.is_heartbeating && MayBeHeartbeating(node, volume_.superblock);
  };
  Result<VolumeStatus> status = co_await Poll();
  for (int poll = 0; poll < kLateHeartbeatCount * kPollsPerHeartbeat && status &&
                     std::ranges::any_of(status->nodes, is_undecided);
       ++poll) {
    co_await volume_.runtime.Sleep(interval / kPollsPerHeartbeat);
    status = co_await Poll();
  }
  CO_RETURN_IF_ERROR(status);
  const auto read_report = [&](uint64_t index) -> Task<Status> {
    NodeStatus& node = status->nodes[index];
    CO_ASSIGN_OR_RETURN(node.report,
                        co_await ReadNodeReport(volume_, node.slot_index, node.slot.incarnation));
    co_return Status();
  };
  CO_RETURN_IF_ERROR(co_await RunConcurrently(status->nodes.size(), kReadConcurrency, read_report));
  for (const RecordAddress address : {ScrubResult::kAddress, ScrubResult::kCheckpointAddress}) {
    if (const auto scrub = co_await volume_.Read<ScrubResult>(address); scrub) {
      (scrub->is_complete ? status->last_scrub : status->unfinished_scrub) = *scrub;
    }
  }
  co_return status;
}

}  // namespace diskbound
