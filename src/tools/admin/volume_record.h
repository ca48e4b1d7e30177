// A tool's use of VolumeRecordAccess.
#pragma once

#include "tools/admin/volume.h"

namespace diskbound {

// Fails only if the record and its backup are both damaged.
Task<Result<VolumeRecord>> ReadVolumeRecord(const AdminVolume& volume);

// Call it after each change of the volume record. Returns what ReadVolumeRecord does.
Task<Result<VolumeRecord>> UpdateVolumeBackup(const AdminVolume& volume);

}  // namespace diskbound
