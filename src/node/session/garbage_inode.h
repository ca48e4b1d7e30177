// Orphans that own blocks until the reclaimer frees them.
#pragma once

#include "node/session/session.h"

namespace diskbound {

// For a block of `transaction` that a snapshot will retain. It would never return to a reserve, so
// only the commit of accepted writes may use one, for which `write` has reserved as much.
inline ReserveAccess GetRetentionAccess(const Transaction& transaction) {
  return transaction.IsVisible() ? ReserveAccess::kNone : ReserveAccess::kVolumeReserve;
}

// Makes `transaction` write the new orphan `inode` to the block `id`, which it consumes.
void WriteOrphan(Transaction& transaction, InodeId id, const Inode& inode);

// Makes `transaction` create the garbage inode `inode`, whose `extents` may be of any number.
Task<Status> AddGarbageTree(Session& session, Transaction& transaction, Inode inode,
                            ReserveAccess reserve_access);

// Makes `transaction` create an orphan that owns the tree `root`.
Task<Result<InodeId>> AddGarbageInode(Session& session, Transaction& transaction,
                                      std::vector<Extent> root, ReserveAccess reserve_access);

// Appends all blocks of the file whose inode in `block` has the value `inode`, and no tree node.
// Returns false, without a change, if one of them is outside the data area.
bool AppendFileRuns(const Superblock& superblock, BlockNumber block, const Inode& inode,
                    std::vector<BlockRun>& runs);
// Makes `transaction` create an orphan that owns `runs`, sorted so that its release writes each
// group once. No run may be longer than an extent. `inode` has the orphan's other fields.
Task<Status> AddGarbageRuns(Session& session, Transaction& transaction, std::vector<BlockRun> runs,
                            Inode inode = {}, ReserveAccess reserve_access = ReserveAccess::kNone);
// How many blocks AddGarbageRuns allocates at most for `run_count` runs.
uint64_t GetMaxGarbageBlockCount(const Superblock& superblock, size_t run_count);

enum class FreeMethod : uint8_t { kGroupRecord, kGarbageInode };

// Makes `transaction` free `block`.
Task<Status> FreeMetadataBlock(Session& session, Transaction& transaction, BlockNumber block,
                               FreeMethod method);

// Makes `transaction` give `block`, which it replaces, to a garbage inode if a snapshot of
// `membership` from `birth_epoch` on may contain it. Returns whether it does.
Task<Result<bool>> RetainIfCovered(Session& session, Transaction& transaction, BlockNumber block,
                                   ProjectMembership membership, uint32_t birth_epoch);

using FreeingBody = absl::FunctionRef<Task<Status>(Transaction&, FreeMethod)>;

// Runs a transaction that frees blocks. After damage, which may be that of their group records, it
// repeats `body` with kGarbageInode.
Task<Status> RunFreeingTransaction(Session& session, FreeingBody body,
                                   Visibility visibility = Visibility::kVisible);
// Likewise, with `run` in place of Session::Run.
Task<Status> RunFreeingTransaction(absl::FunctionRef<Task<Status>(TransactionBody)> run,
                                   FreeingBody body);

}  // namespace diskbound
