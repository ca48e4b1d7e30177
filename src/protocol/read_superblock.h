// The first read of every node and tool.
#pragma once

#include "base/runtime.h"
#include "format/superblock.h"

namespace diskbound {

// Reads and decodes the superblock, or its first copy if it is unreadable, and checks that the
// device can hold its metadata. Fails with ETIMEDOUT if none of `max_attempt_count` reads gets an
// answer.
Task<Result<Superblock>> ReadSuperblock(Runtime& runtime, BlockDevice& device,
                                        int max_attempt_count = 2);

}  // namespace diskbound
