// Opens the DEVICE argument of a command.
#pragma once

#include <memory>
#include <string>

#include "device/block_device.h"
#include "runtime/event_loop.h"

namespace diskbound {

inline constexpr Duration kDefaultCommandTimeout = std::chrono::seconds(15);

struct DeviceOptions {
  // tcp://HOST:PORT, or the path of a SCSI or multipath device.
  std::string location;
  // Identifies this initiator to the disk server. A mount uses its node name.
  std::string initiator_name;
  // A command without an answer after this long completes with IoStatus::kUnknown.
  Duration command_timeout = kDefaultCommandTimeout;
  // No two compare-and-writes on the LUN have the same new contents, as in a volume. Linux repeats
  // a command that a driver requeues, and the copy then miscompares against the original. With this
  // set, a SCSI miscompare costs a read that recognizes that case. It is off for probes and
  // benchmarks, whose images repeat. See journal/assumption-review.md.
  bool has_unique_images = false;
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
