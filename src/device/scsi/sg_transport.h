// The Linux transport: finds the paths of a SCSI disk or a dm-multipath map in sysfs, and opens
// it exclusively.
#pragma once

#include <memory>
#include <string>

#include "base/event_loop.h"
#include "device/scsi/transport.h"

namespace diskbound::scsi {

// Fails with ENODEV unless `device_path` is a whole SCSI disk or a multipath map. The kernel aborts
// a command after `command_timeout`, or after 30 s if that is longer. Channels start threads, so
// the process must not fork afterwards.
Result<std::unique_ptr<Transport>> OpenSgTransport(EventLoop& loop, const std::string& device_path,
                                                   Duration command_timeout);

}  // namespace diskbound::scsi
