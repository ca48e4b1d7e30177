// Enlargement of a volume while nodes use it.
#pragma once

#include "tools/admin/tool_fence.h"

namespace diskbound {

struct GrowReport {
  uint64_t previous_capacity_bytes = 0;
  uint64_t capacity_bytes = 0;
  // The device is larger than the region table allows the volume to become.
  bool is_limited_by_region_table = false;
};

// Extends the volume over the first `size` bytes of the device, or over as much of it as it can.
// Also writes missing labels (tools/admin/labels.h), even if the size does not change.
// Safe to interrupt, to pause and to run on several hosts at once. Fails with EINVAL if `size` is
// below the volume's size or above its limit, and with EBUSY if the volume is in maintenance.
Task<Result<GrowReport>> GrowVolume(const AdminVolume& volume, std::optional<uint64_t> size = {},
                                    bool were_hosts_reset = false, ToolProcess process = {});

}  // namespace diskbound
