// Finds a LUN's properties and tests its fitness, with commands that change nothing. The offsets in
// the replies are those of SPC-4 and SBC-3.
#pragma once

#include <optional>
#include <vector>

#include "device/open_device.h"
#include "device/probe_check.h"
#include "device/scsi/path_set.h"

namespace diskbound::scsi {

// What makes commands durable.
struct DurabilityPolicy {
  // On a read, FUA makes the target destage what it returns. Without a volatile cache, it would
  // only bypass the array's read cache.
  bool reads_with_fua = false;
  bool writes_with_fua = false;
};

struct LunProperties {
  uint64_t sector_count = 0;
  size_t max_transfer_size = 0;
  // Unset unless the durability check has passed.
  std::optional<DurabilityPolicy> durability;
  bool is_thin = false;
  bool are_unmapped_sectors_zero = false;
  // As for BlockDevice::GetMaxUnmapSectorCount.
  uint32_t max_unmap_sector_count = 0;
  UnmapGranularity unmap_granularity;
  bool has_reservations = false;
  bool has_atomicity_defect = false;
};

struct LunReport {
  LunProperties properties;
  // If a failed check ended the inspection, it is the last.
  std::vector<ProbeCheck> checks;
};

// Fails only if a command has no usable answer. With `options.allows_atomicity_defect`, that defect
// is still reported as a failed check, but the checks continue. With `options.is_read_only`, a
// failed durability check is a warning. A check is kUnverified if a reservation or write protection
// prevents it.
Task<Result<LunReport>> InspectLun(PathSet& paths, const DeviceOptions& options);

// Repeats the checks of `report` that are kUnverified.
Task<Status> CompleteInspection(PathSet& paths, LunReport& report);

}  // namespace diskbound::scsi
