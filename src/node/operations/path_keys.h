// The renaming node's side of path keys.
#pragma once

#include "node/operations/node.h"

namespace diskbound {

// Follows the commit of a rename of the directory `id`. Returns once the peers that hold its path
// key have run their handlers, or after 1.2 s, and the recall then continues in the background: a
// handler needs kernel locks that its own node's rename may hold while it waits here.
Task<> RecallPathKey(Session& session, InodeId id);

// As Filesystem::FindDirectoryEntry.
Task<Result<EntryName>> SearchParent(Node& node, Session& session, InodeId id,
                                     const std::optional<EntryName>& hint);

}  // namespace diskbound
