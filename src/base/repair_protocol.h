// What `diskbound repair` and its host's node exchange. The command opens the parent directory with
// O_TMPFILE, so that the kernel refuses a read-only mount, and sends kCommand to that descriptor.
#pragma once

#include <sys/ioctl.h>

#include <array>
#include <cstdint>

namespace diskbound::repair_protocol {

// A string that ends with a null byte. In the request it is the name of the entry. In the reply it
// is the result of Filesystem::RepairEntry.
using Text = std::array<char, 512>;

inline constexpr uint32_t kCommand = _IOWR(0xDB, 0x7A, Text);

}  // namespace diskbound::repair_protocol
