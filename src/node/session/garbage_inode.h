// Orphans that own blocks until the reclaimer frees them.
#pragma once

#include "node/session/session.h"

namespace diskbound {

// Makes `transaction` create an orphan that owns the tree `root`.
Task<Result<InodeId>> AddGarbageInode(Session& session, Transaction& transaction,
                                      std::vector<Extent> root, ReserveAccess reserve_access);

enum class FreeMethod : uint8_t { kGroupRecord, kGarbageInode };

// Makes `transaction` free `block`.
Task<Status> FreeMetadataBlock(Session& session, Transaction& transaction, BlockNumber block,
                               FreeMethod method);

// Runs a transaction that frees blocks. After damage, which may be that of their group records, it
// repeats `body` with kGarbageInode.
Task<Status> RunFreeingTransaction(Session& session,
                                   absl::FunctionRef<Task<Status>(Transaction&, FreeMethod)> body,
                                   Visibility visibility = Visibility::kVisible);

}  // namespace diskbound
