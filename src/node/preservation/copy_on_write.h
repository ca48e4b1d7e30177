// The commit hook that copies a record before its first change after a snapshot.
// spec/snapshot_preservation.pml is the model.
#pragma once

#include "node/directory/hash_trie.h"
#include "node/session/session.h"

namespace diskbound {

// Makes `transaction` copy each covered record whose visible value it changes, and tag the record
// with its epoch and that copy. Fails with ENOSPC if the copies get no blocks, unless the
// transaction only removes an entry. Sends no command if no snapshot covers a changed record.
Task<Status> PreserveVersions(HashTrie& trie, Session& session, Transaction& transaction);

}  // namespace diskbound
