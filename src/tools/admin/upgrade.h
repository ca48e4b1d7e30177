// Migration of a volume to the current format.
#pragma once

#include "tools/admin/volume.h"

namespace diskbound {

// Returns the format version that the volume had. It writes nothing if that is kFormatVersion, and
// never writes to the data area. Fails with EBUSY if the volume is in use; if a slot is live but
// unresponsive, that check takes one lease period. After an interruption, the next call continues.
Task<Result<uint32_t>> UpgradeVolume(Runtime& runtime, BlockDevice& device);

}  // namespace diskbound
