// Estimates how much space orphans hold, by reading a sample of their inodes.
#pragma once

#include "node/transaction/record_reader.h"

namespace diskbound {

// No orphan counts as more than `max_block_count` blocks besides its inode.
Task<Result<uint64_t>> ReadOrphanBlockCount(RecordReader& reader, InodeBlock orphan,
                                            uint64_t max_block_count);

// Estimates the sum of ReadOrphanBlockCount. Read errors lower the estimate.
Task<uint64_t> EstimateOrphanBlockCount(RecordReader& reader, std::vector<InodeBlock> orphans,
                                        uint64_t max_block_count);

}  // namespace diskbound
