// The arguments of a mount.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/limits.h"
#include "base/result.h"

namespace diskbound {

struct MountOptions {
  std::string device_location;
  std::string mount_point;
  std::string node_name;
  // BlockDevice::GetLunId, which RunNode sets.
  uint64_t lun_id = 0;
  // How long a call waits for a device that does not answer. The default depends on the device.
  std::optional<std::chrono::nanoseconds> io_timeout;
  // Saves the commands of repeated reads and locks. Off, because a pause that the clock misses
  // then gives stale data; turn it on where no pause can (journal/bug-209-read-leases.md).
  bool uses_read_leases = false;
  // Lets a path walk take one round trip at any depth. Turn it off in a guest under multithreaded
  // emulation, which the tracepoints can hang (journal/path-walks.md).
  bool uses_call_counters = true;
  // Lets a peer extend a file that this node only reads without a commit and a push per write. Off,
  // because FIONREAD and a descriptor's cached statx(2) are then wrong; turn it on where readers of
  // growing files use neither (journal/bug-1901-follower-sizes.md).
  bool suspends_sizes = false;
  size_t data_cache_bytes = kDefaultDataCacheBytes;
  // Although CheckHost fails, mounts a SCSI LUN and serves all callers and shared mappings. Off,
  // because the guarantees then do not hold; turn it on only for trials and rescues
  // (journal/host-check.md).
  bool allows_unsupported_host = false;
  // Options such as "ro" that the kernel enforces. Later ones override earlier ones. Reads never
  // update access times, and programs learn that from the mount table.
  std::vector<std::string> kernel_options = {"default_permissions", "noatime"};
};

// Fails with EINVAL unless `name`, which a user has chosen, has the form of a host name.
Status CheckNodeName(const std::string& name);

// Applies `list`, a comma-separated list as for mount(8) -o. Ignores the options that only mount(8)
// and systemd interpret, and fails with EINVAL for an unknown one.
Status ParseMountOptions(std::string_view list, MountOptions& options);

// Returns the options that differ from their defaults, comma-separated, without the node name.
std::string FormatMountOptions(const MountOptions& options);

}  // namespace diskbound
