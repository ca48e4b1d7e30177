// The transaction that creates several small files with their data and their entries.
#pragma once

#include "node/operations/node.h"

namespace diskbound {

// A file of this size has room for its extents in the inode, unless free space is fragmented.
inline constexpr size_t kMaxGroupedFileSize = (Inode::kMaxExtentCount - 1) * kMaxExtentSize;

struct PublishGroup {
  InodeId directory;
  // Each has a valid path and at most kMaxGroupedFileSize bytes.
  std::vector<NewFile> files;
  // Keeps the data of `files` valid.
  std::shared_ptr<const void> owner;
};

// Returns the outcome of each file. An error of the whole call applies to all files, and is:
//   EAGAIN  after a conflict, if there are several files
//   EFBIG   if free space is so fragmented that a file needs an extent tree
Task<Result<std::vector<Result<Attributes>>>> CommitPublishGroup(Node& node, Session& session,
                                                                 const Credentials& caller,
                                                                 const PublishGroup& group);

// Returns the entry that the valid `path` names below `directory`. Follows no symbolic link.
Task<Result<EntryName>> ResolvePublishPath(Node& node, Session& session, const Credentials& caller,
                                           InodeId directory, const std::string& path);

}  // namespace diskbound
