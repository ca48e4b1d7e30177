// Reads all entries of a directory as they were at one instant.
#pragma once

#include "node/directory/hash_trie.h"
#include "node/session/session.h"
#include "node/transaction/transaction_runner.h"

namespace diskbound {

// Reads the leaves until two passes agree. The cached leaves count as the first, so a directory
// that no other node has changed takes one pass. If passes keep differing, it asks writers to
// pause; that gives progress, and the passes alone give safety. An unchanged directory always gives
// the same order, which seekdir relies on. Fails with ENOENT if the directory has been removed.
Task<Result<std::vector<DirectoryEntry>>> ReadEntries(Session& session, HashTrie& trie,
                                                      InodeId directory);

}  // namespace diskbound
