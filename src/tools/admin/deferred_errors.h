// Passes the reports of lost writes that a tool has received on to the nodes.
#pragma once

#include "tools/admin/volume.h"

namespace diskbound {

// Raises Slot::deferred_error_count of a free slot to `error_count`, after which all nodes refuse
// changes. Fails with ENOSPC if no intact slot is free. It registers no key, so that it cannot
// replace that of a node on this host. Its one compare-and-write needs no ToolFence.
Task<Status> StoreDeferredErrorCount(Runtime& runtime, BlockDevice& device, uint32_t error_count);

}  // namespace diskbound
