// The lookup and the open, which Create combines if its name exists.
#pragma once

#include "node/api/types.h"
#include "node/operations/node.h"

namespace diskbound {

// Returns an inode whose mode, owner, group and link count are current, from its key if possible.
Task<Result<Inode>> ReadDirectoryInode(Node& node, Session& session, InodeId id);

// As Filesystem::Lookup.
Task<Result<Attributes>> LookUpEntry(Node& node, Session& session, const Credentials& caller,
                                     const EntryName& entry);

// As Filesystem::Open.
Task<Result<FileHandle>> OpenFile(Node& node, Session& session, const Credentials& caller,
                                  InodeId id, int flags, bool is_execution);

}  // namespace diskbound
