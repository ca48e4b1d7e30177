#include "node/membership/slot_table.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "format/slot_area.h"
#include "format/slot_state.h"

namespace diskbound {
namespace {

std::optional<SlotBackup> DecodeBackup(const Volume& volume, RecordAddress address,
                                       const Sector& image) {
  if (image == Sector()) {
    return std::nullopt;
  }
  Result<SlotBackup> backup = volume.DecodePlainRecord<SlotBackup>(address, image);
  return backup && !backup->IsInitial() ? std::optional(std::move(*backup)) : std::nullopt;
}

// `previous` may be null.
SlotEntry DecodeEntry(const Volume& volume, SlotIndex index, const Sector& image, bool is_readable,
                      const SlotEntry* previous) {
  if (previous != nullptr && !previous->is_damaged && previous->image == image) {
    return *previous;
  }
  if (is_readable) {
    if (Result<Slot> slot =
            volume.DecodePlainRecord<Slot>(Superblock::GetSlotAddress(index), image)) {
      SlotEntry entry = {{image, std::move(*slot)}};
      entry.sector_heartbeat_count = entry.value.heartbeat_count;
      // A late heartbeat must not replace the newer open files that the backup has shown.
      if (previous != nullptr && HasLaterHeartbeat(previous->value, entry.value)) {
        entry.value = previous->value;
      }
      return entry;
    }
  }
  CountBranch("membership.slot_damaged");
  SlotEntry entry =
      previous != nullptr ? *previous : SlotEntry{{.value = {.state = SlotState::kQuarantined}}};
  entry.is_damaged = true;
  return entry;
}

// Replaces the value of `entry` by the backup's if that is more recent.
Task<Status> ApplyBackup(Volume& volume, SlotIndex index, SlotEntry& entry, Priority priority) {
  const RecordAddress address = GetSlotBackupAddress(volume.GetSuperblock(), index);
  Sector image;
  CO_RETURN_IF_ERROR(co_await volume.ReadSectors(address.sector, {&image, 1}, priority));
  std::optional<SlotBackup> backup = DecodeBackup(volume, address, image);
  if (!backup || (!entry.is_damaged && backup->slot.incarnation != entry.value.incarnation)) {
    co_return Status();
  }
  const auto order = GetSlotProgress(backup->slot) <=> GetSlotProgress(entry.value);
  const bool is_live = backup->slot.state == SlotState::kLive;
  if (is_live && std::is_gteq(order)) {
    entry.backup_heartbeat = {ComputeChecksum(image, 0), backup->slot.heartbeat_count};
  }
  if (std::is_gt(order) || (std::is_eq(order) && entry.is_backup && !is_live)) {
    entry.value = std::move(backup->slot);
    entry.is_backup = true;
  } else if (HasLaterHeartbeat(backup->slot, entry.value)) {
    entry.value = std::move(backup->slot);
  }
  co_return Status();
}

// `previous` is empty, or describes the same slots. Both tables are indexed from `first_index`.
Task<Result<SlotTable>> ReadSlots(Volume& volume, SlotIndex first_index, uint32_t count,
                                  const SlotTable& previous, Priority priority) {
  std::vector<Sector> images(count);
  CO_ASSIGN_OR_RETURN(const std::vector<size_t> unreadable_offsets,
                      co_await volume.ReadSectors(Superblock::GetSlotAddress(first_index).sector,
                                                  images, priority));
  SlotTable table;
  table.reserve(count);
  std::vector<uint32_t> backup_offsets;
  for (uint32_t offset = 0; offset < count; ++offset) {
    const SlotEntry* const known = previous.empty() ? nullptr : &previous[SlotIndex(offset)];
    SlotEntry& entry = table.emplace_back(
        DecodeEntry(volume, first_index + offset, images[offset],
                    !std::ranges::binary_search(unreadable_offsets, offset), known));
    entry.backup_heartbeat.reset();
    const bool may_heartbeat_in_backup =
        IsLive(entry) &&
        (entry.is_overdue || entry.value.heartbeat_count > entry.sector_heartbeat_count);
    // A sector that refuses writes looks valid.
    const bool may_be_superseded =
        known == nullptr ? entry.value.state != SlotState::kFree
                         : known->is_backup || (entry.value.state == SlotState::kRecovering &&
                                                entry.image == known->image);
    if (entry.is_damaged || may_be_superseded || may_heartbeat_in_backup) {
      backup_offsets.push_back(offset);
    }
  }
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(backup_offsets, 64, [&](uint32_t offset) {
    return ApplyBackup(volume, first_index + offset, table[SlotIndex(offset)], priority);
  }));
  co_return table;
}

}  // namespace

Task<Result<SlotTable>> ReadSlotTable(Volume& volume, const SlotTable& previous,
                                      Priority priority) {
  return ReadSlots(volume, SlotIndex(0), volume.GetSuperblock().slot_count, previous, priority);
}

Task<Result<SlotEntry>> ReadSlot(Volume& volume, SlotIndex index) {
  CO_ASSIGN_OR_RETURN(SlotTable table,
                      co_await ReadSlots(volume, index, 1, {}, Priority::kMetadata));
  if (table.front().is_damaged && !table.front().is_backup) {
    co_return MakeError(ErrorKind::kCorruption, "slot {} is damaged and has no backup", index);
  }
  co_return std::move(table.front());
}

Task<Result<bool>> ReplaceSlot(WriteChannel& channel, SlotIndex index, SlotEntry& slot,
                               Slot value) {
  if (!slot.is_damaged && !slot.is_backup) {
    const Result<bool> is_replaced = co_await channel.Replace<Slot>(
        Superblock::GetSlotAddress(index), slot, value, Priority::kMetadata, LateSwap::kTolerated);
    if (!IsDamage(is_replaced)) {
      co_return is_replaced;
    }
  }
  CountBranch("membership.backup_replaced");
  // The owner's heartbeats may still succeed in the sector.
  value.may_have_read_lease = slot.value.may_have_read_lease;
  CO_ASSIGN_OR_RETURN(slot.value, co_await AdvanceSlotBackup(channel, index, value));
  slot.is_backup = true;
  co_return GetSlotProgress(slot.value) == GetSlotProgress(value);
}

Task<Result<Slot>> AdvanceSlotBackup(WriteChannel& channel, SlotIndex index, Slot value,
                                     Priority priority) {
  Volume& volume = channel.GetVolume();
  const RecordAddress address = GetSlotBackupAddress(volume.GetSuperblock(), index);
  for (bool is_written = false; !is_written;) {
    StoredRecord<SlotBackup> record;
    CO_RETURN_IF_ERROR(co_await volume.Read(address.sector, record.image, priority));
    std::optional<SlotBackup> backup = DecodeBackup(volume, address, record.image);
    if (backup && GetSlotProgress(backup->slot) > GetSlotProgress(value)) {
      co_return std::move(backup->slot);
    }
    // A takeover may have read `value` before the owner rotated its key.
    if (backup && backup->slot.incarnation == value.incarnation &&
        value.state == SlotState::kRecovering) {
      value.reservation_key = backup->slot.reservation_key;
      value.second_reservation_key = backup->slot.second_reservation_key;
    }
    CO_ASSIGN_OR_RETURN(is_written, co_await channel.Replace(address, record, SlotBackup{value},
                                                             priority, LateSwap::kTolerated));
  }
  co_return value;
}

}  // namespace diskbound
