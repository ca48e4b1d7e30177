// The repair of a volume that no node is using.
#pragma once

#include "tools/admin/tool_fence.h"
#include "tools/fsck/fsck.h"

namespace diskbound {

struct RepairReport {
  CheckReport before;
  // File data that does not match its checksum remains as it is.
  CheckReport after;
  uint64_t written_sector_count = 0;
  // Paths in lost+found, up to CheckOptions::max_listed_problem_count of them.
  std::vector<std::string> salvaged_paths;
  uint64_t salvaged_inode_count = 0;
};

// Writes nothing to a clean volume. Otherwise it sets the maintenance flag, closes every journal
// and changes single sectors by compare-and-write. If it is interrupted, the flag keeps nodes out
// until another call has finished. Pools stay in quarantine. Detached files and directories move
// to /lost+found, and so do files that have lost extents.
//
// Fails like CheckVolume, and with EIO if the device cannot read a sector on which a
// change could depend.
// `options.detect_activity` is ignored.
//
// The blocks of a damaged pool record are unknown and become free. If its node cannot be fenced,
// the call fails with EPERM before any repair, unless the operator confirms `were_hosts_reset`.
// The same holds for an interrupted tool that cannot be fenced.
Task<Result<RepairReport>> RepairVolume(Runtime& runtime, BlockDevice& device,
                                        CheckOptions options = {}, bool were_hosts_reset = false,
                                        ToolProcess process = {});

}  // namespace diskbound
