// Deciding and removing the deferred intents of directory entries.
#pragma once

#include "node/directory/hash_trie.h"
#include "node/transaction/transaction_runner.h"

namespace diskbound {

// Returns a deferred intent in `leaf` that must be decided before anything depends on `name`.
std::optional<Stamp> FindBlockingIntent(const RecordReader& reader, const Leaf& leaf,
                                        std::string_view name);

// Returns the cached leaf of `name` if the lease of one of this node's intents shows that it is
// current for that name. Like a read lease, this assumes that the clock runs during a pause.
std::optional<Leaf> FindLeasedLeaf(TransactionRunner& runner, HashTrie& trie, InodeId directory,
                                   std::string_view name);

// Reads the leaf of `name` from the device, and decides its blocking intents. An aborted one may
// remain in the leaf, and on a full thin pool also one whose commit has not been sent.
Task<Result<Leaf>> FindDecidedLeaf(TransactionRunner& runner, HashTrie& trie, InodeId directory,
                                   std::string_view name);

// Removes this node's cancelled intent `stamp` from whichever leaf holds `name` by now.
Task<Status> RemoveEntryIntent(TransactionRunner& runner, HashTrie& trie, InodeId directory,
                               std::string name, Stamp stamp);

}  // namespace diskbound
