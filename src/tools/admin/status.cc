#include "tools/admin/status.h"

#include <algorithm>

namespace diskbound {
namespace {

constexpr int kUnresponsiveHeartbeatCount = 2;
constexpr int kPollsPerHeartbeat = 10;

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
  } else if (history.slot->heartbeat_count != slot.heartbeat_count) {
    history = {slot, now, true, ComputeRates(history.slot->statistics, slot.statistics)};
  }
  NodeStatus node = {
      .slot_index = index, .slot = slot, .unchanged_duration = now - history.change_time};
  node.is_heartbeating = slot.state == SlotState::kLive && history.has_changed &&
                         node.unchanged_duration < kUnresponsiveHeartbeatCount *
                                                       volume_.superblock.GetHeartbeatInterval();
  node.rates = node.is_heartbeating ? history.rates : NodeRates();
  return node;
}

Task<Result<VolumeStatus>> StatusMonitor::Poll() {
  const Superblock& superblock = volume_.superblock;
  CO_ASSIGN_OR_RETURN(const VolumeRecord record,
                      co_await volume_.Read<VolumeRecord>(Superblock::GetVolumeAddress()));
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

  Usage usage;
  const IndexedVector<SlotIndex, std::optional<Slot>> slots = volume_.DecodeSlotTable(table);
  for (const SlotIndex index : slots.GetIndexes()) {
    if (!slots[index]) {
      status.damaged_slots.push_back(index);
      continue;
    }
    const Slot& slot = *slots[index];
    usage += slot.closed_journal_usage;
    usage += slot.usage;
    status.orphan_count += slot.orphan_count;
    if (slot.state == SlotState::kFree) {
      ++status.free_slot_count;
      continue;
    }
    const NodeStatus& node = status.nodes.emplace_back(TrackSlot(index, slot));
    (slot.state == SlotState::kQuarantined ? status.quarantined_bytes : status.pool_bytes) +=
        node.GetPoolBytes();
  }
  // One node's heartbeat can show a deletion before another's shows the creation.
  status.used_bytes = std::max<int64_t>(usage.block_count, 0) * kBlockSize;
  status.inode_count = std::max<int64_t>(usage.inode_count, 0);
  status.free_bytes =
      SubtractSaturating(status.capacity_bytes, status.used_bytes + status.quarantined_bytes);
  co_return status;
}

Task<Result<VolumeStatus>> StatusMonitor::Observe() {
  const Duration interval = volume_.superblock.GetHeartbeatInterval();
  const auto is_undecided = [&](const NodeStatus& node) {
    return node.slot.state == SlotState::kLive && !node.is_heartbeating &&
           node.unchanged_duration < kUnresponsiveHeartbeatCount * interval;
  };
  Result<VolumeStatus> status = co_await Poll();
  for (int poll = 0; poll < kUnresponsiveHeartbeatCount * kPollsPerHeartbeat && status &&
                     std::ranges::any_of(status->nodes, is_undecided);
       ++poll) {
    co_await volume_.runtime.Sleep(interval / kPollsPerHeartbeat);
    status = co_await Poll();
  }
  co_return status;
}

}  // namespace diskbound
