// The transaction that creates a small file with its data and its entry, without a write buffer.
#pragma once

#include "node/operations/node.h"

namespace diskbound {

// `file.path` must be valid, and `owner` keeps `file.data` valid. Fails with EFBIG if the file is
// so large, or free space so fragmented, that it needs an extent tree.
Task<Result<Attributes>> PublishSmallFile(Node& node, Session& session, const Credentials& caller,
                                          InodeId directory, const NewFile& file,
                                          const std::shared_ptr<const void>& owner);

// Creates all of `files` in one transaction, or none. Their paths are distinct valid names. Fails
// if a name exists, a file is not small, the transaction meets conflicts, or it would copy too many
// leaves for snapshots.
Task<Result<std::vector<Attributes>>> PublishFileGroup(Node& node, Session& session,
                                                       const Credentials& caller, InodeId directory,
                                                       const std::vector<NewFile>& files,
                                                       const std::shared_ptr<const void>& owner);

// Returns the entry that the valid `path` names below `directory`. Follows no symbolic link.
Task<Result<EntryName>> ResolvePublishPath(Node& node, Session& session, const Credentials& caller,
                                           InodeId directory, const std::string& path);

}  // namespace diskbound
