#include "node/session/garbage_inode.h"

#include "node/space/bitmap.h"

namespace diskbound {

Task<Result<InodeId>> AddGarbageInode(Session& session, Transaction& transaction,
                                      std::vector<Extent> root, ReserveAccess reserve_access) {
  CO_ASSIGN_OR_RETURN(const InodeId id, co_await session.GetAllocator().AllocateRecordBlock(
                                            transaction, reserve_access));
  transaction.WriteRecords(id, {EncodeBody(Inode{.extents = std::move(root)})});
  transaction.GetAllocationLog().orphans.push_back({id.block});
  ++transaction.GetAllocationLog().usage.inode_count;
  co_return id;
}

Task<Status> FreeMetadataBlock(Session& session, Transaction& transaction, BlockNumber block,
                               FreeMethod method) {
  if (method == FreeMethod::kGroupRecord) {
    co_return co_await FreeUsedBlock(session.GetRunner(), transaction, block);
  }
  std::vector<Extent> root(1, {.block = block, .block_count = 1});
  CO_RETURN_IF_ERROR(co_await AddGarbageInode(session, transaction, std::move(root),
                                              ReserveAccess::kVolumeReserve));
  co_return Status();
}

Task<Status> RunFreeingTransaction(Session& session,
                                   absl::FunctionRef<Task<Status>(Transaction&, FreeMethod)> body,
                                   Visibility visibility) {
  FreeMethod method = FreeMethod::kGroupRecord;
  const auto attempt = [&](Transaction& transaction) { return body(transaction, method); };
  const Status status = co_await session.Run(attempt, visibility);
  if (!IsDamage(status)) {
    co_return status;
  }
  method = FreeMethod::kGarbageInode;
  co_return co_await session.Run(attempt, visibility);
}

}  // namespace diskbound
