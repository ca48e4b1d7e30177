#pragma once

#include "node/api/filesystem.h"

namespace diskbound {

// Runs all steps of a trim as root, and returns the number of unmapped bytes.
inline Task<Result<uint64_t>> TrimVolume(Filesystem& filesystem) {
  const Credentials root;
  uint64_t unmapped_size = 0;
  trim_protocol::Step step;
  do {
    CO_ASSIGN_OR_RETURN(step, co_await filesystem.TrimFreeSpace(root, step.next_group));
    unmapped_size += step.unmapped_size;
  } while (step.next_group < step.group_count);
  co_return unmapped_size;
}

}  // namespace diskbound
