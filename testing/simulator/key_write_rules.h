// The rules for writes to the key table and to request lists.
#pragma once

#include "testing/simulator/simulated_lun.h"
#include "testing/simulator/volume_view.h"

namespace diskbound {

struct KeySector {
  // kKeyList or kRequestList.
  RecordType type = RecordType::kKeyList;
  SlotIndex slot;
  // Of a key list. A sector in kSpareRequestListRow may hold either type.
  uint32_t row = 0;
};

std::optional<KeySector> FindKeySector(const Superblock& superblock, SectorNumber sector);

// Checks `command`, which is about to write to `sector`, and updates the highest id of a command
// that has done so.
Status CheckKeySectorWrite(const VolumeView& view, KeySector sector, const LunCommand& command,
                           uint64_t& last_command_id);

}  // namespace diskbound
