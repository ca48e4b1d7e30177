// A walk over the extent tree of one file, which may be damaged.
#pragma once

#include <functional>
#include <map>

#include "base/task.h"
#include "format/inode_records.h"

namespace diskbound {

// Maps the first block of each range of a file to its end.
using FileRanges = std::map<uint64_t, uint64_t>;

inline constexpr FileRanges::value_type kWholeFile = {0, kMaxFileSize / kBlockSize};

// Returns the verified contents of a tree node or of data, or nothing if they are damaged.
using ExtentReader = std::function<Task<Result<std::optional<Bytes>>>(Extent)>;

// Calls `read_extent`, concurrently, for each node and data extent of `inode` that overlaps
// `ranges`. Returns the damaged ranges.
Task<Result<FileRanges>> WalkExtents(const Inode& inode, FileRanges ranges,
                                     ExtentReader read_extent);

// `damaged_ranges` must not be empty.
std::string DescribeDamage(const FileRanges& damaged_ranges);

}  // namespace diskbound
