// FUSE operations below `.snapshots`. Those inodes never change, so they need none of the
// coherence of the other handlers, and the kernel may cache them.
#pragma once

#include "frontend/fuse/request.h"

namespace diskbound {

// Makes the callbacks in `operations`, which must be complete, pass the requests for a snapshot's
// node ids to its own handlers.
void AddSnapshotOperations(fuse_lowlevel_ops& operations);

// Answers a LOOKUP of `name` that has found `.snapshots` or an inode below it.
void ReplyWithSnapshotEntry(Request& request, fuse_ino_t parent, std::string_view name,
                            const Attributes& attributes);

}  // namespace diskbound
