#include "node/membership/failure_detector.h"

#include <spdlog/spdlog.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "format/slot_state.h"

namespace diskbound {

FailureDetector::FailureDetector(WriteChannel& channel, SlotIndex slot_index, const Slot& owner,
                                 SlotTable table)
    : channel_(channel),
      volume_(channel.GetVolume()),
      slot_index_(slot_index),
      incarnation_(owner.incarnation),
      node_name_(owner.node_name),
      table_(std::move(table)),
      missed_heartbeat_counts_(table_.size()),
      renewed_(volume_.GetRuntime()),
      table_read_(volume_.GetRuntime()) {
  CHECK(slot_index_.GetValue() < table_.size());
}

Task<> FailureDetector::Run(std::function<void()> on_table_read) {
  while (!channel_.IsRevoked()) {
    if (!std::exchange(has_renewal_, false)) {
      co_await renewed_.Wait();
      continue;
    }
    if (co_await ObservePeers(std::exchange(has_counted_renewal_, false))) {
      on_table_read();
    }
    table_read_.NotifyAll();
  }
  table_read_.NotifyAll();
}

void FailureDetector::NotifyRenewal(bool is_counted) {
  has_renewal_ = true;
  has_counted_renewal_ = has_counted_renewal_ || is_counted;
  renewed_.NotifyAll();
}

void FailureDetector::NotifyRevocation() {
  CHECK(channel_.IsRevoked());
  renewed_.NotifyAll();
}

Task<bool> FailureDetector::WaitForHeartbeat() {
  if (!channel_.IsRevoked()) {
    // The timeout keeps callers' deadlines working while the device is unreachable.
    co_await table_read_.WaitFor(volume_.GetSuperblock().GetHeartbeatInterval() * 2);
  }
  co_return !channel_.IsRevoked();
}

Task<Status> FailureDetector::ObservePeers(bool is_counted) {
  ++issued_read_number_;
  CO_ASSIGN_OR_RETURN(SlotTable table,
                      co_await ReadSlotTable(volume_, table_, Priority::kHeartbeat));
  UpdateTable(std::move(table), is_counted);
  std::vector<Task<Status>> changes;
  for (const SlotIndex index : table_.GetIndexes()) {
    const SlotEntry& slot = table_[index];
    const int missed_count = missed_heartbeat_counts_[index];
    const bool may_be_superseded = slot.is_backup || slot.value.state == SlotState::kQuarantined;
    if (IsLive(slot) && index != slot_index_ && missed_count >= kSuspicionHeartbeatCount) {
      changes.push_back(TakeOverPeer(index));
    } else if (may_be_superseded && !slot.is_damaged && is_counted &&
               missed_count % kSuspicionHeartbeatCount == 1) {
      changes.push_back(RestoreSlot(index));
    }
  }
  // A later heartbeat repeats a change that has failed.
  co_await WhenAll(std::move(changes));
  co_return Status();
}

void FailureDetector::UpdateTable(SlotTable table, bool is_counted) {
  CHECK(table.size() == table_.size());
  for (const SlotIndex index : table.GetIndexes()) {
    // A change through the backup leaves `image` as it was.
    const bool is_unchanged = table[index].image == table_[index].image &&
                              table[index].value.state == table_[index].value.state &&
                              table[index].value.incarnation == table_[index].value.incarnation;
    if (!is_unchanged) {
      missed_heartbeat_counts_[index] = 0;
    } else if (is_counted) {
      ++missed_heartbeat_counts_[index];
    }
  }
  table_ = std::move(table);
  completed_read_number_ = issued_read_number_;
}

Task<Status> FailureDetector::TakeOverPeer(SlotIndex index) {
  SlotEntry slot = table_[index];
  CHECK(IsLive(slot));
  // Miscompares if the peer has renewed its lease, or another node has taken it over.
  CO_ASSIGN_OR_RETURN(
      const bool is_taken,
      co_await ReplaceSlot(channel_, index, slot, MakeRecoveringSlot(slot.value, incarnation_)));
  CountBranch(is_taken ? "membership.takeover" : "membership.takeover_lost");
  if (is_taken) {
    spdlog::warn(
        "node {:?} took over node {:?} (slot {}, incarnation {}): no heartbeat during {} of its "
        "own",
        node_name_, slot.value.node_name, index, slot.value.incarnation,
        missed_heartbeat_counts_[index]);
  }
  if (is_taken || slot.is_backup) {
    table_[index] = std::move(slot);
    missed_heartbeat_counts_[index] = 0;
  }
  co_return Status();
}

Task<Status> FailureDetector::RestoreSlot(SlotIndex index) {
  // A sector that refuses writes looks valid, and ReadSlotTable skips a quarantined slot's backup.
  if (!table_[index].is_backup) {
    CO_ASSIGN_OR_RETURN(SlotEntry current, co_await ReadSlot(volume_, index));
    if (!current.is_backup || current.is_damaged) {
      co_return Status();
    }
    table_[index] = std::move(current);
  }
  SlotEntry slot = table_[index];
  CO_RETURN_IF_ERROR(
      co_await channel_.Replace<Slot>(Superblock::GetSlotAddress(index), slot, slot.value));
  co_return Status();
}

}  // namespace diskbound
