#include "node/membership/failure_detector.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "format/slot_state.h"

namespace diskbound {
namespace {

// Whether the slot's own sector shows a takeover that has not waited for the owner's lease.
bool IsEvicted(const SlotEntry& slot) {
  return !slot.is_damaged && !slot.is_backup && slot.value.state == SlotState::kRecovering &&
         slot.value.recoverer == kNoIncarnation;
}

// Whether `after` is the eviction of the heartbeat in the sector of `before`. A heartbeat in
// between changes at least `statistics.wall_time`.
bool IsEvictionOnlyChange(const SlotEntry& before, const SlotEntry& after) {
  return IsEvicted(after) && IsLive(before) && !before.is_damaged &&
         before.value.heartbeat_count == before.sector_heartbeat_count &&
         EncodeBody(after.value) == EncodeBody(MakeRecoveringSlot(before.value, kNoIncarnation));
}

}  // namespace

FailureDetector::FailureDetector(WriteChannel& channel, SlotIndex slot_index, const Slot& owner,
                                 SlotTable table)
    : channel_(channel),
      volume_(channel.GetVolume()),
      slot_index_(slot_index),
      incarnation_(owner.incarnation),
      node_name_(owner.node_name),
      table_(std::move(table)),
      missed_heartbeat_counts_(table_.size()),
      silent_interval_counts_(table_.size()),
      report_counts_(table_.size()),
      renewed_(volume_.GetRuntime()),
      table_read_(volume_.GetRuntime()) {
  CHECK(slot_index_.GetValue() < table_.size());
}

Task<> FailureDetector::Run(std::function<void()> on_table_read) {
  on_table_read_ = std::move(on_table_read);
  while (!channel_.IsRevoked()) {
    if (!std::exchange(has_renewal_, false)) {
      co_await renewed_.Wait();
      continue;
    }
    if (co_await ObservePeers(std::exchange(has_counted_renewal_, false))) {
      on_table_read_();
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
  for (const SlotIndex index : table_.GetIndexes()) {
    if (changing_slots_.contains(index)) {
      continue;
    }
    const SlotEntry& slot = table_[index];
    const int missed_count = missed_heartbeat_counts_[index];
    const bool may_be_superseded = slot.is_backup || slot.value.state == SlotState::kQuarantined;
    // The `recoverer` of an evicted slot ends its recovery's wait for the owner's kernel caches.
    const bool has_expired = IsLive(slot) ? missed_count >= kSuspicionHeartbeatCount
                                          : IsEvicted(slot) && silent_interval_counts_[index] >=
                                                                   kSuspicionHeartbeatCount;
    if (has_expired && index != slot_index_) {
      changing_slots_.insert(index);
      channel_.GetTasks().Spawn(ChangeSlot(index, TakeOverPeer(index, slot)));
    } else if (may_be_superseded && !slot.is_damaged && is_counted &&
               missed_count % kSuspicionHeartbeatCount == 1) {
      changing_slots_.insert(index);
      channel_.GetTasks().Spawn(ChangeSlot(index, RestoreSlot(index, slot)));
    }
  }
  co_return Status();
}

Task<> FailureDetector::ChangeSlot(SlotIndex index, Task<Status> change) {
  // A later heartbeat repeats a change that has failed.
  std::ignore = co_await std::move(change);
  changing_slots_.erase(index);
}

void FailureDetector::StoreSlot(SlotIndex index, SlotEntry slot) {
  if (GetSlotProgress(slot.value) > GetSlotProgress(table_[index].value)) {
    table_[index] = std::move(slot);
    missed_heartbeat_counts_[index] = 0;
    silent_interval_counts_[index] = 0;
    on_table_read_();
  }
}

void FailureDetector::UpdateTable(SlotTable table, bool is_counted) {
  CHECK(table.size() == table_.size());
  for (const SlotIndex index : table.GetIndexes()) {
    const SlotEntry& before = table_[index];
    SlotEntry& after = table[index];
    // A change through the backup leaves `image` as it was.
    bool has_changed = after.image != before.image ||
                       GetSlotProgress(after.value) != GetSlotProgress(before.value);
    // The age of a change is unknown if the previous read did not show that sector.
    if (!before.is_damaged && after.sector_heartbeat_count > before.sector_heartbeat_count) {
      ++report_counts_[index].sector_count;
    }
    if (HasBackupChanged(before, after)) {
      has_changed = true;
      if (after.backup_heartbeat->heartbeat_count > before.backup_heartbeat->heartbeat_count) {
        ++report_counts_[index].backup_count;
      }
    }
    has_changed = has_changed || HasLaterHeartbeat(after.value, before.value);
    if (has_changed && !IsEvictionOnlyChange(before, after)) {
      silent_interval_counts_[index] = 0;
    } else if (is_counted) {
      ++silent_interval_counts_[index];
    }
    if (has_changed) {
      missed_heartbeat_counts_[index] = 0;
    } else if (is_counted) {
      ++missed_heartbeat_counts_[index];
    }
    after.image_time = after.image == before.image && before.image_time
                           ? *before.image_time
                           : volume_.GetRuntime().Now();
    after.is_overdue = missed_heartbeat_counts_[index] > 0;
  }
  table_ = std::move(table);
  completed_read_number_ = issued_read_number_;
}

Task<Status> FailureDetector::TakeOverPeer(SlotIndex index, SlotEntry slot) {
  CHECK(IsLive(slot) || IsEvicted(slot));
  Slot recovering = MakeRecoveringSlot(slot.value, incarnation_);
  // The heartbeat in `slot.image` is far older than a read lease.
  recovering.may_have_read_lease = false;
  // Miscompares if the peer has renewed its lease, or another node has taken it over.
  CO_ASSIGN_OR_RETURN(const bool is_taken,
                      co_await ReplaceSlot(channel_, index, slot, std::move(recovering)));
  CountBranch(is_taken ? "membership.takeover" : "membership.takeover_lost");
  if (is_taken) {
    spdlog::warn(
        "node {:?} took over node {:?} (slot {}, incarnation {}): no heartbeat for {} intervals",
        node_name_, slot.value.node_name, index, slot.value.incarnation, kSuspicionHeartbeatCount);
  }
  StoreSlot(index, std::move(slot));
  co_return Status();
}

Task<Status> FailureDetector::RestoreSlot(SlotIndex index, SlotEntry slot) {
  // A sector that refuses writes looks valid, and ReadSlotTable skips a quarantined slot's backup.
  if (!slot.is_backup) {
    CO_ASSIGN_OR_RETURN(SlotEntry current, co_await ReadSlot(volume_, index));
    if (!current.is_backup || current.is_damaged) {
      co_return Status();
    }
    slot = std::move(current);
    StoreSlot(index, slot);
  }
  CO_RETURN_IF_ERROR(co_await channel_.Replace<Slot>(Superblock::GetSlotAddress(index), slot,
                                                     slot.value, Priority::kMetadata,
                                                     LateSwap::kTolerated));
  co_return Status();
}

}  // namespace diskbound
