// Reads and changes of slots. A slot's SlotBackup replaces its sector when that is damaged.
#pragma once

#include "format/node_records.h"
#include "node/volume/write_channel.h"

namespace diskbound {

// `image` is the last valid image that was seen in the slot's own sector.
struct SlotEntry : StoredRecord<Slot> {
  // The sector is corrupt or unreadable, so `value` may be out of date: it comes from an earlier
  // read or from the backup. Without either it is kQuarantined with incarnation 0.
  bool is_damaged = false;
  // `value` comes from the backup, which has no heartbeat count and no open files.
  bool is_backup = false;
};

inline bool IsLive(const SlotEntry& slot) { return slot.value.state == SlotState::kLive; }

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
Task<Result<Slot>> AdvanceSlotBackup(WriteChannel& channel, SlotIndex index, Slot value);

}  // namespace diskbound
