// The check of one inode's extent tree, data and attachments.
#pragma once

#include "tools/fsck/analysis.h"

namespace diskbound {

struct FileSummary {
  // Data blocks, tree nodes and attachments.
  uint64_t block_count = 0;
  bool has_damaged_tree = false;
};

// Marks the blocks that `inode` points to. An orphan's reclaim cursor is honoured.
Task<Result<FileSummary>> CheckFileContents(Analysis& analysis, const PathNode& file,
                                            const Inode& inode, bool is_orphan);

}  // namespace diskbound
