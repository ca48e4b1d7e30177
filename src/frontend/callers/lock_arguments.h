// The argument of a caller's fcntl(2) lock, of which FUSE passes on only the absolute range.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

namespace diskbound {

struct LockArgument {
  // SEEK_SET, SEEK_CUR or SEEK_END.
  int whence = 0;
  // Of the range's first byte, relative to `whence`.
  int64_t first_offset = 0;
};

// Returns nothing unless `thread_id` is known to be in fcntl(2). May block.
std::optional<LockArgument> ReadLockArgument(pid_t thread_id);

}  // namespace diskbound
