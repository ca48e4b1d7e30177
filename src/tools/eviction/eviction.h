// An operator's takeover of a node, from a process that has no mount.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "device/block_device.h"
#include "format/node_records.h"
#include "format/superblock.h"
#include "tools/admin/tool_fence.h"

namespace diskbound {

struct RecoveredSlot {
  SlotIndex index;
  Incarnation incarnation;
  uint64_t quarantined_block_count = 0;
  // Otherwise the slot has become free. A quarantine can be without blocks.
  bool is_quarantined = false;
  std::string node_name;
};

// Takes over every live incarnation named `node_name` without waiting for its lease. A node that is
// still running loses its unsynced writes and rejoins. Fails with ENOENT if there is none.
Task<Result<std::vector<RecoveredSlot>>> EvictNode(Runtime& runtime, BlockDevice& device,
                                                   std::string node_name, ToolProcess process = {});

// Frees the quarantines of `node_name`, or only the one in `slot_index`. The caller vouches that no
// write of those incarnations can land any more. Fails with ENOENT if there is none, and with
// EINVAL if they come from different machines, because one host's reset covers only its own.
Task<Result<std::vector<RecoveredSlot>>> ReleaseQuarantine(Runtime& runtime, BlockDevice& device,
                                                           std::string node_name,
                                                           std::optional<SlotIndex> slot_index = {},
                                                           ToolProcess process = {});

// Like ReleaseQuarantine for every node and machine.
Task<Result<std::vector<RecoveredSlot>>> ReleaseAllQuarantines(Runtime& runtime,
                                                               BlockDevice& device,
                                                               ToolProcess process = {});

}  // namespace diskbound
