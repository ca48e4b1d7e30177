// Writes new blocks during a repair. The next pass marks them in the bitmaps.
#pragma once

#include "tools/fsck/analysis.h"
#include "tools/fsck/repair_writer.h"

namespace diskbound {

// Takes blocks from Analysis::free_runs. Each call fails with ENOSPC if they run out.
class RepairSpace {
 public:
  RepairSpace(Analysis& analysis, RepairWriter& writer) : analysis_(analysis), writer_(writer) {}

  Result<BlockPointer> AllocateRecordBlock();
  // Writes `bytes` to new blocks, and appends entries like `pattern` for them to `extents`.
  Task<Status> WriteExtents(std::span<const uint8_t> bytes, Extent pattern,
                            std::vector<Extent>& extents);
  // Writes the nodes of a tree of the data `extents`, and returns its root.
  Task<Result<std::vector<Extent>>> WriteExtentTree(std::vector<Extent> extents);

 private:
  Result<BlockRun> Allocate(uint16_t max_count);

  Analysis& analysis_;
  RepairWriter& writer_;
};

}  // namespace diskbound
