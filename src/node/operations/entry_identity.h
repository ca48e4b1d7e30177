// Keeps an inode's `parent` exact, from which its project follows.
#pragma once

#include "node/api/types.h"
#include "node/session/session.h"

namespace diskbound {

// For an inode that has exactly one link, which is `entry`.
void SetOnlyEntry(const Session& session, const EntryName& entry, Inode& inode);

// For a value of `id` in a transaction that may not know its `entry`: that of a file from an
// earlier format, or of an inode that a repair has moved without a change. An isolated file with
// further links becomes like one from an earlier format.
void CorrectEntryFields(Session& session, InodeId id, const EntryName& entry, Inode& inode);

// Each updates `inode`, the value of `id` in a transaction, before its `link_count` changes.
Task<Status> RecordAddedEntry(Session& session, const EntryName& entry, Inode& inode);
Task<Status> RecordRemovedEntry(Session& session, InodeId id, const EntryName& entry, Inode& inode);
Task<Status> RecordMovedEntry(Session& session, InodeId id, const EntryName& source,
                              const EntryName& target, Inode& inode);

}  // namespace diskbound
