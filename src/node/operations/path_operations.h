// The lookup and the open, which Create combines if its name exists.
#pragma once

#include "node/api/filesystem.h"
#include "node/operations/node.h"

namespace diskbound {

// Returns an inode whose mode, owner, group and link count are current, from its key if possible.
Task<Result<Inode>> ReadDirectoryInode(Node& node, Session& session, InodeId id);

// As Filesystem::GetAttributes, for a directory.
Task<Result<Attributes>> ReadDirectoryAttributes(Node& node, Session& session, InodeId id);

// The records that a lookup has read from the device, or null.
struct LookupVersions {
  RecordVersionPointer leaf;
  RecordVersionPointer inode;
  bool is_inode_read_after_leaf = false;
};

// As Filesystem::Lookup. `handle_entry` gets each entry whose inode is about to be read.
Task<Result<Attributes>> LookUpEntry(
    Node& node, Session& session, const Credentials& caller, const EntryName& entry,
    LookupVersions* versions = nullptr,
    std::function<void(const DirectoryEntry&)> handle_entry = nullptr);

// As Filesystem::Open.
Task<Result<FileHandle>> OpenFile(Node& node, Session& session, const Credentials& caller,
                                  InodeId id, int flags, bool is_execution,
                                  const PathWalkPointer& walk);

}  // namespace diskbound
