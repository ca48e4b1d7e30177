// The first read of every node and tool.
#pragma once

#include <functional>

#include "base/runtime.h"
#include "format/superblock.h"

namespace diskbound {

// Reads and decodes the superblock, or a copy if it is unreadable, and checks that the
// device can hold its metadata. Fails with ETIMEDOUT if none of `max_attempt_count` reads gets an
// answer.
Task<Result<Superblock>> ReadSuperblock(Runtime& runtime, BlockDevice& device,
                                        int max_attempt_count = 2);

// Returns nothing if the sector holds no superblock. An error ends a search.
using ReadCopyFunction = std::function<Task<Result<std::optional<Superblock>>>(SectorNumber)>;

// Searches for the superblock's second copy. The data area starts at a multiple of 1 MiB, so this
// reads the last sector of each MiB.
Task<Result<std::optional<Superblock>>> FindSecondCopy(const BlockDevice& device,
                                                       ReadCopyFunction read_copy);

}  // namespace diskbound
