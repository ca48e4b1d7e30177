// The mounts that this process sees.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace diskbound {

struct MountDescription {
  std::string device;
  std::string mount_point;
  bool is_diskbound = false;
};

// In the order of /proc/self/mounts. Accesses none of the mounts.
Result<std::vector<MountDescription>> ListProcessMounts();

}  // namespace diskbound
