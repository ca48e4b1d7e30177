// Tests with real commands whether a LUN is fit for a volume.
#pragma once

#include <vector>

#include "device/open_device.h"
#include "device/probe_check.h"
#include "device/rate_probe.h"

namespace diskbound {

// Runs the checks that apply to every BlockDevice. No sector's contents change, even on a LUN in
// use: the only write is a compare-and-write that replaces sector 7 with itself.
Task<std::vector<ProbeCheck>> ProbeCommands(Runtime& runtime, BlockDevice& device);

struct ProbeReport {
  std::vector<ProbeCheck> checks;
  // Measured only if the commands have passed their checks.
  std::optional<LunRates> rates;
};

// Opens the device and runs all checks. Fails if it is absent or unreachable. On a SCSI LUN that
// other hosts have reserved, this host registers a key for the duration.
Result<ProbeReport> ProbeDevice(DeviceOptions options);

}  // namespace diskbound
