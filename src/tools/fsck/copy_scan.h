// Finds what snapshots still have of the records and blocks that damage has cut off.
#pragma once

#include "tools/fsck/analysis.h"

namespace diskbound {

struct CopyScan {
  // By record: the copies that snapshots need and to which its tag no longer leads, oldest first.
  std::map<RecordAddress, std::vector<VersionTag>> unlinked_copies;
  // The leaked blocks to which a snapshot's version of an inode or a bucket points.
  BlockSet referenced_blocks;
  // The leaked blocks of the records that have such a version.
  std::set<BlockNumber> source_blocks;
};

// Reads each of Analysis::copy_blocks and its record. The version of a snapshot is a live record,
// an orphan or a copy, so this covers all snapshots in one pass.
Task<Result<CopyScan>> ScanCopies(Analysis& analysis);

}  // namespace diskbound
