// The queries of Filesystem for the inodes below `.snapshots`.
#pragma once

#include "node/api/types.h"
#include "node/operations/node.h"

namespace diskbound {

// For an entry in a snapshot, or for the name `.snapshots` if the directory has no such entry.
Task<Result<Attributes>> LookUpSnapshotEntry(Node& node, const Credentials& caller,
                                             const EntryName& entry);
Task<Result<std::shared_ptr<const Listing>>> ListSnapshotDirectory(Node& node,
                                                                   const Credentials& caller,
                                                                   InodeId id);
// `inode` is the value of `id`. Returns the bytes from `offset` on, at most `size`.
Task<Result<Bytes>> ReadSnapshotData(Node& node, InodeId id, const Inode& inode, uint64_t offset,
                                     size_t size);

}  // namespace diskbound
