// Opens the DEVICE argument of a command.
#pragma once

#include <memory>
#include <string>

#include "base/event_loop.h"
#include "device/block_device.h"

namespace diskbound {

inline constexpr Duration kDefaultCommandTimeout = std::chrono::seconds(15);

struct DeviceOptions {
  // tcp://HOST:PORT, or the path of a SCSI or multipath device.
  std::string location;
  // Identifies this initiator to the disk server. A mount uses its node name.
  std::string initiator_name;
  // A command without an answer after this long completes with IoStatus::kUnknown.
  Duration command_timeout = kDefaultCommandTimeout;
  // Fails with EBUSY if this host has mounted the SCSI device or uses it otherwise. It is for
  // commands that overwrite a volume, and off because the others must work beside a mount.
  bool is_exclusive = false;
  // A SCSI device sends no write, COMPARE AND WRITE or PERSISTENT RESERVE OUT: it omits the checks
  // that need them, and fails writes and registrations.
  bool is_read_only = false;
  // Linux repeats a command that a driver requeues, and the copy of a compare-and-write then
  // miscompares against the original. So a SCSI miscompare counts as success if the sector holds
  // the new image. This turns that off, for probes and tests whose images repeat, which those of a
  // volume never do. See journal/assumption-review.md.
  bool has_repeating_images = false;
  // Opens a LUN whose compare-and-write is known not to be atomic: LIO's in-kernel backstores. It
  // is off because such a LUN corrupts a volume. Probes and tests of the SCSI back end turn it on
  // to reach the remaining checks. See journal/lio-compare-and-write.md.
  bool allows_atomicity_defect = false;
};

bool IsDiskServerLocation(std::string_view location);

// Fails at once if the device is absent, unreachable or unfit. Destroy the device after
// loop.DestroyTasks() and before `loop`.
Task<Result<std::unique_ptr<BlockDevice>>> OpenDevice(EventLoop& loop, DeviceOptions options);

}  // namespace diskbound
