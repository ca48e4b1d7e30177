// What the checks of quotas, of root's reserve and of fallocate share.
#pragma once

#include "node/operations/node.h"

namespace diskbound {

// Returns how many of the file blocks [begin, end) the tree of `root` lacks.
Task<Result<uint64_t>> CountUnmappedBlocks(DataReader& reader, const ExtentList& root,
                                           uint64_t begin, uint64_t end);

// Returns how many of the file blocks [begin, end) lie in holes of the committed inode `id`.
Task<Result<uint64_t>> CountHoleBlocks(Node& node, Session& session, InodeId id, uint64_t begin,
                                       uint64_t end);

// Commits the buffered writes of the files in `selection`, and must not hold a file's mutex. The
// error of a commit belongs to the writer of that file, whose writes stay buffered. The calls that
// arrive during a commit share the next one.
Task<Status> CommitSelectedWrites(Node& node, Session& session, WriteSelection selection);

}  // namespace diskbound
