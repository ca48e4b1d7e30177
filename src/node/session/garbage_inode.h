// Orphans that own blocks until the reclaimer frees them.
#pragma once

#include "node/session/session.h"

namespace diskbound {

// Makes `transaction` create an orphan that owns the tree `root`.
Task<Result<InodeId>> AddGarbageInode(Session& session, Transaction& transaction,
                                      std::vector<Extent> root, ReserveAccess reserve_access);

// Appends all blocks of the file whose inode in `block` has the value `inode`, and no tree node.
// Returns false, without a change, if one of them is outside the data area.
bool AppendFileRuns(const Superblock& superblock, BlockNumber block, const Inode& inode,
                    std::vector<BlockRun>& runs);
// Makes `transaction` create an orphan that owns `runs`, sorted so that its release writes each
// group once. No run may be longer than an extent.
Task<Status> AddGarbageRuns(Session& session, Transaction& transaction, std::vector<BlockRun> runs);
// How many blocks AddGarbageRuns allocates at most for `run_count` runs.
uint64_t GetMaxGarbageBlockCount(const Superblock& superblock, size_t run_count);

enum class FreeMethod : uint8_t { kGroupRecord, kGarbageInode };

// Makes `transaction` free `block`.
Task<Status> FreeMetadataBlock(Session& session, Transaction& transaction, BlockNumber block,
                               FreeMethod method);

using FreeingBody = absl::FunctionRef<Task<Status>(Transaction&, FreeMethod)>;

// Runs a transaction that frees blocks. After damage, which may be that of their group records, it
// repeats `body` with kGarbageInode.
Task<Status> RunFreeingTransaction(Session& session, FreeingBody body,
                                   Visibility visibility = Visibility::kVisible);
// Likewise, with `run` in place of Session::Run.
Task<Status> RunFreeingTransaction(absl::FunctionRef<Task<Status>(TransactionBody)> run,
                                   FreeingBody body);

}  // namespace diskbound
