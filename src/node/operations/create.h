// The step that the operations which create an inode share.
#pragma once

#include "node/api/types.h"
#include "node/session/session.h"

namespace diskbound {

// Completes `inode`, whose mode is set, and makes `transaction` write it to a new block.
Task<Result<Attributes>> WriteNewInode(Session& session, Transaction& transaction,
                                       const Credentials& caller, const EntryName& entry,
                                       const Inode& parent, Inode& inode,
                                       std::optional<uint64_t> allocation_id = std::nullopt);

}  // namespace diskbound
