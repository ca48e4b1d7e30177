// Keeps an inode's `parent` exact, from which its project follows.
#pragma once

#include "node/api/types.h"
#include "node/session/session.h"

namespace diskbound {

// For an inode that has exactly one link, which is `entry`.
void SetOnlyEntry(const Session& session, const EntryName& entry, Inode& inode);

// Like SetOnlyEntry, for a value in a transaction that may not know `entry`: that of a file from an
// earlier format, or of an inode that a repair has moved without a change. Does nothing to a file
// with several links.
void CorrectOnlyEntry(Session& session, const EntryName& entry, Inode& inode);

// Each updates `inode`, the value of `id` in a transaction, before its `link_count` changes.
Task<Status> RecordAddedEntry(Session& session, const EntryName& entry, Inode& inode);
Task<Status> RecordRemovedEntry(Session& session, InodeId id, const EntryName& entry, Inode& inode);
Task<Status> RecordMovedEntry(Session& session, InodeId id, const EntryName& source,
                              const EntryName& target, Inode& inode);

}  // namespace diskbound
