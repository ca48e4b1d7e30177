// Shrinking a directory's hash trie: merging empty buckets, and closing the root.
#pragma once

#include "format/inode_records.h"
#include "node/session/session.h"

namespace diskbound {

// Whether each entry of `leaf` has a deferred intent that removes it.
bool MayBeEmpty(const LeafBucket& leaf);

bool IsEmptyLeaf(const RecordVersion& version);

// Merges the children of each of `ancestors`, from the last to the first, for as long as they are
// all empty. A merge only saves space, so errors are ignored. `ancestors` starts at the root.
// Merges above kSpreadDepth wait until the directory has no slow writer.
Task<> MergeEmptyBuckets(Session& session, std::vector<RecordAddress> ancestors);

// Turns the root bucket of `directory` into a tombstone, which conflicts with every insertion.
// Fails with ENOTEMPTY if the directory has an entry.
Task<Status> CloseTrie(Session& session, Transaction& transaction, InodeId directory);

}  // namespace diskbound
