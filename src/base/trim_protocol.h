// What `diskbound trim` and its host's node exchange.
#pragma once

#include <sys/ioctl.h>

#include <cstdint>

namespace diskbound::trim_protocol {

// A request sets only `next_group`. The trim is complete once that has reached `group_count`.
struct Step {
  uint64_t next_group = 0;
  uint64_t group_count = 0;
  // The bytes that this step has unmapped.
  uint64_t unmapped_size = 0;
};

// For any directory of a mount. The reply is the result of Filesystem::TrimFreeSpace.
inline constexpr uint32_t kCommand = _IOWR(0xDB, 0x54, Step);

}  // namespace diskbound::trim_protocol
