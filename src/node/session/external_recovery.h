// Recovery of slots by a process that has none.
#pragma once

#include <map>

#include "format/node_records.h"
#include "node/volume/volume.h"

namespace diskbound {

// Calls RecoverSlot for each of `victims`, under a new incarnation that uses this host's key.
// `is_drained` asserts that no write of theirs can land any more.
Task<Status> RecoverSlots(Volume& volume, const std::map<SlotIndex, Slot>& victims,
                          bool is_drained);

}  // namespace diskbound
