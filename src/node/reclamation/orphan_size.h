// Estimates how much space orphans hold, from their inodes.
#pragma once

#include "format/inode_records.h"
#include "node/transaction/record_reader.h"

namespace diskbound {

// Returns the inode of `orphan`, from the cache if possible, where this node's unlink has left it.
// It may be out of date. Returns nothing after an error.
Task<std::optional<Inode>> ReadOrphanHint(RecordReader& reader, InodeBlock orphan);

// No orphan counts as more than `max_block_count` blocks besides its inode.
uint64_t GetOrphanBlockCount(const Inode& inode, uint64_t max_block_count);

// Estimates the sum of GetOrphanBlockCount from a sample. Read errors lower the estimate.
Task<uint64_t> EstimateOrphanBlockCount(RecordReader& reader, std::vector<InodeBlock> orphans,
                                        uint64_t max_block_count);

}  // namespace diskbound
