// The Linux transport: finds the paths of a SCSI disk or a dm-multipath map in sysfs, and opens
// it exclusively.
#pragma once

#include <filesystem>
#include <memory>
#include <set>
#include <string>

#include "base/event_loop.h"
#include "device/scsi/transport.h"

namespace diskbound::scsi {

// The disks of a multipath map, and those of its LUN that multipathd has refused. It refuses a disk
// whose size differs from the map's, as each does that Linux finds after the LUN has grown, and
// does not add it when the map is resized.
class MapDisks {
 public:
  // `block_directory` lists the host's disks, as /sys/block does.
  explicit MapDisks(std::filesystem::path block_directory)
      : block_directory_(std::move(block_directory)) {}

  // Returns sysfs directories. `wwid` is the LUN's, or empty if it is unknown.
  std::set<std::filesystem::path> ListDisks(const std::filesystem::path& map_directory,
                                            const std::string& wwid);

 private:
  const std::filesystem::path block_directory_;
  std::set<std::filesystem::path> refused_disks_;
};

// Fails with ENODEV unless `device_path` is a whole SCSI disk or a multipath map. The kernel aborts
// a command after `command_timeout`, or after 30 s if that is longer. Channels start threads, so
// the process must not fork afterwards.
Result<std::unique_ptr<Transport>> OpenSgTransport(EventLoop& loop, const std::string& device_path,
                                                   Duration command_timeout);

}  // namespace diskbound::scsi
