// Makes room for a node on a copy of a volume whose slots were all in use.
#pragma once

#include "protocol/snapshot_device.h"

namespace diskbound {

// Recovers one slot if none is free. That is safe because no other node can write to `device`.
Task<Status> EnsureFreeSlot(Runtime& runtime, SnapshotDevice& device, Superblock superblock);

}  // namespace diskbound
