// A node's use of VolumeRecordAccess.
#pragma once

#include "node/volume/write_channel.h"
#include "protocol/volume_record.h"

namespace diskbound {

// Fails only if the record and its backup are both damaged.
Task<Result<VolumeRecord>> ReadVolumeRecord(Volume& volume);

VolumeRecordAccess MakeVolumeRecordAccess(WriteChannel& channel);

}  // namespace diskbound
