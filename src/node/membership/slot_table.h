// Reads and changes of slots. A slot's SlotBackup replaces its sector when that is damaged, and
// gets the heartbeats while they are late there.
#pragma once

#include "format/node_records.h"
#include "node/volume/write_channel.h"

namespace diskbound {

struct BackupHeartbeat {
  uint64_t image_checksum = 0;
  uint64_t heartbeat_count = 0;
};

// `image` is the last valid image that was seen in the slot's own sector.
struct SlotEntry : StoredRecord<Slot> {
  // The sector is corrupt or unreadable, so `value` may be out of date: it comes from an earlier
  // read or from the backup. Without either it is kQuarantined with incarnation 0.
  bool is_damaged = false;
  // The state or the incarnation in `value` comes from the backup.
  bool is_backup = false;
  // Set by an observer that has missed a heartbeat, so that the next read includes the backup.
  bool is_overdue = false;
  // Set by an observer: the end of its first read that has shown `image`.
  std::optional<Instant> image_time;
  // Slot::heartbeat_count in `image`.
  uint64_t sector_heartbeat_count = 0;
  // Set if this read included the backup, and that shows the same incarnation as live.
  std::optional<BackupHeartbeat> backup_heartbeat;
};

inline bool IsLive(const SlotEntry& slot) { return slot.value.state == SlotState::kLive; }

// Whether two reads both included the live backup, and show different images there.
inline bool HasBackupChanged(const SlotEntry& before, const SlotEntry& after) {
  return before.backup_heartbeat && after.backup_heartbeat &&
         before.backup_heartbeat->image_checksum != after.backup_heartbeat->image_checksum;
}

using SlotTable = IndexedVector<SlotIndex, SlotEntry>;

// Decodes only the slots that differ from `previous`, which may be empty. Damage is no error.
Task<Result<SlotTable>> ReadSlotTable(Volume& volume, const SlotTable& previous = {},
                                      Priority priority = Priority::kMetadata);

// Fails with kCorruption if the slot is damaged and has no backup.
Task<Result<SlotEntry>> ReadSlot(Volume& volume, SlotIndex index);

// Changes a slot that the caller does not own, in its backup if the sector is damaged or refuses
// the write. Returns false if `slot` was out of date, and may then update it.
Task<Result<bool>> ReplaceSlot(WriteChannel& channel, SlotIndex index, SlotEntry& slot, Slot value);

// Writes `value` to the backup unless that has a later incarnation or state. Returns the backup's
// value afterwards.
Task<Result<Slot>> AdvanceSlotBackup(WriteChannel& channel, SlotIndex index, Slot value,
                                     Priority priority = Priority::kMetadata);

}  // namespace diskbound
