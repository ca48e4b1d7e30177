// Finds a LUN's properties and tests its fitness, with commands that change nothing. The offsets in
// the replies are those of SPC-4 and SBC-3.
#pragma once

#include <vector>

#include "device/probe_check.h"
#include "device/scsi/path_set.h"

namespace diskbound::scsi {

struct LunProperties {
  uint64_t sector_count = 0;
  size_t max_transfer_size = 0;
  bool has_fua = false;
  bool has_write_cache = false;
  bool has_reservations = false;
  bool has_atomicity_defect = false;
};

struct LunReport {
  LunProperties properties;
  // Ends with the failed check that ended the inspection, or else with CheckCompareAndWrite.
  std::vector<ProbeCheck> checks;
};

// Fails only if a command has no usable answer. With `allows_atomicity_defect`, that defect is
// still reported as a failed check, but the checks continue.
Task<Result<LunReport>> InspectLun(PathSet& paths, bool allows_atomicity_defect);

// Sends a COMPARE AND WRITE that must miscompare, since a target can advertise the command and lack
// it. The verdict is kUnverified if a reservation or write protection keeps this host from writing.
Task<Result<ProbeCheck>> CheckCompareAndWrite(PathSet& paths, const LunProperties& properties);

}  // namespace diskbound::scsi
