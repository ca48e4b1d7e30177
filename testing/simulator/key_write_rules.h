// The rules for writes to the key table and to request lists.
#pragma once

#include "testing/simulator/simulated_lun.h"
#include "testing/simulator/volume_view.h"

namespace diskbound {

struct KeySector {
  // kKeyList or kRequestList.
  RecordType type = RecordType::kKeyList;
  SlotIndex slot;
  // The sector is in kSpareRequestListRow, and may hold either type.
  bool is_spare = false;
};

std::optional<KeySector> FindKeySector(const Superblock& superblock, SectorNumber sector);

// Checks `command`, which is about to write to `sector`.
Status CheckKeySectorWrite(const VolumeView& view, KeySector sector, const LunCommand& command);

}  // namespace diskbound
