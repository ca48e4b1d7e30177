#include "node/session/garbage_inode.h"

#include "base/coverage.h"
#include "node/space/bitmap.h"

namespace diskbound {
namespace {

Task<Result<InodeId>> AddOrphan(Session& session, Transaction& transaction, Inode inode,
                                ReserveAccess reserve_access) {
  CO_ASSIGN_OR_RETURN(const InodeId id, co_await session.GetAllocator().AllocateRecordBlock(
                                            transaction, reserve_access));
  WriteOrphan(transaction, id, inode);
  co_return id;
}

// Sorts `runs`, and joins adjacent ones.
std::vector<Extent> ConvertToExtents(const Superblock& superblock, std::vector<BlockRun> runs) {
  std::ranges::sort(runs, {}, &BlockRun::block);
  std::vector<Extent> extents;
  for (const BlockRun& run : runs) {
    Extent* const last = extents.empty() ? nullptr : &extents.back();
    if (last != nullptr && last->block + last->block_count == run.block &&
        uint64_t{last->block_count} + run.count <= kMaxExtentBlockCount &&
        superblock.GetGroup(last->block) == superblock.GetGroup(run.block)) {
      last->block_count += run.count;
    } else {
      extents.push_back({.block = run.block, .block_count = static_cast<uint8_t>(run.count)});
    }
  }
  return extents;
}

// Makes `transaction` write a tree of `extents`, and returns its root.
Task<Result<std::vector<Extent>>> WriteGarbageTree(Session& session, Transaction& transaction,
                                                   std::vector<Extent> extents,
                                                   ReserveAccess reserve_access) {
  const Superblock& superblock = session.GetVolume().GetSuperblock();
  // The inode has the only birth epoch that matters, and a full node has no room for others.
  for (Extent& extent : extents) {
    extent.birth_epoch = 0;
  }
  for (uint8_t height = 1; !FitsInInode(extents); ++height) {
    std::vector<Extent> pointers;
    for (size_t begin = 0; begin < extents.size(); begin += superblock.extent_node_capacity) {
      const size_t end = std::min<size_t>(begin + superblock.extent_node_capacity, extents.size());
      CO_ASSIGN_OR_RETURN(const BlockNumber block, co_await session.GetAllocator().AllocateBlock(
                                                       transaction, reserve_access));
      const ExtentNode node = {std::vector(extents.begin() + begin, extents.begin() + end)};
      Bytes contents = EncodeBlock(node).value();
      pointers.push_back({.block = block,
                          .block_count = 1,
                          .height = height,
                          .checksum = ComputeChecksum(contents, superblock.volume_key)});
      transaction.WriteBlock(block, std::move(contents));
    }
    extents = std::move(pointers);
  }
  co_return extents;
}

}  // namespace

void WriteOrphan(Transaction& transaction, InodeId id, const Inode& inode) {
  transaction.WriteRecords(id, {EncodeBody(inode)});
  transaction.GetAllocationLog().orphans.push_back({id.block});
  ++transaction.GetAllocationLog().usage.inode_count;
}

Task<Status> AddGarbageTree(Session& session, Transaction& transaction, Inode inode,
                            ReserveAccess reserve_access) {
  CO_ASSIGN_OR_RETURN(inode.extents, co_await WriteGarbageTree(session, transaction, inode.extents,
                                                               reserve_access));
  CO_RETURN_IF_ERROR(co_await AddOrphan(session, transaction, std::move(inode), reserve_access));
  co_return Status();
}

Task<Result<InodeId>> AddGarbageInode(Session& session, Transaction& transaction,
                                      std::vector<Extent> root, ReserveAccess reserve_access) {
  return AddOrphan(session, transaction, {.extents = std::move(root)}, reserve_access);
}

bool AppendFileRuns(const Superblock& superblock, BlockNumber block, const Inode& inode,
                    std::vector<BlockRun>& runs) {
  std::vector<BlockRun> added = {{block, 1}};
  for (const Extent& extent : inode.extents) {
    CHECK(extent.height == 0);
    added.push_back({extent.block, extent.block_count});
  }
  for (const BlockNumber attachment : ListAttachmentBlocks(inode)) {
    added.push_back({attachment, 1});
  }
  // An invalid run would stop the release of all other files in the garbage inode.
  GroupMasks masks;
  for (const BlockRun& run : added) {
    if (run.count > kMaxExtentBlockCount || !AddBlocks(superblock, run.block, run.count, masks)) {
      return false;
    }
  }
  runs.insert(runs.end(), added.begin(), added.end());
  return true;
}

Task<Status> AddGarbageRuns(Session& session, Transaction& transaction, std::vector<BlockRun> runs,
                            Inode inode, ReserveAccess reserve_access) {
  inode.extents = ConvertToExtents(session.GetVolume().GetSuperblock(), std::move(runs));
  // With this count, the release is not delayed, and the blocks cause no further space pressure.
  inode.block_count = kBlocksPerGroup;
  // `snapshot list` adds up the counts of retained orphans.
  if (inode.former_epoch > 0) {
    inode.block_count = 0;
    for (const Extent& extent : inode.extents) {
      inode.block_count += extent.block_count;
    }
  }
  return AddGarbageTree(session, transaction, std::move(inode), reserve_access);
}

uint64_t GetMaxGarbageBlockCount(const Superblock& superblock, size_t run_count) {
  uint64_t block_count = 1;
  while (run_count > 1) {
    run_count = (run_count - 1) / superblock.extent_node_capacity + 1;
    block_count += run_count;
  }
  return block_count;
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

Task<Result<bool>> RetainIfCovered(Session& session, Transaction& transaction, BlockNumber block,
                                   ProjectMembership membership, uint32_t birth_epoch) {
  const Coverage& coverage = session.GetCoverage();
  if (!coverage.FindNewestEpoch(membership, birth_epoch, transaction.GetEpoch())) {
    co_return false;
  }
  CountBranch("snapshot.metadata_block_retained");
  Inode inode = coverage.MakeRetainedGarbage(membership, birth_epoch);
  inode.extents = {{.block = block, .block_count = 1}};
  inode.block_count = 1;
  CO_RETURN_IF_ERROR(
      co_await AddOrphan(session, transaction, std::move(inode), ReserveAccess::kNone));
  co_return true;
}

Task<Status> RunFreeingTransaction(Session& session, FreeingBody body, Visibility visibility) {
  co_return co_await RunFreeingTransaction(
      [&](TransactionBody attempt) { return session.Run(attempt, visibility); }, body);
}

Task<Status> RunFreeingTransaction(absl::FunctionRef<Task<Status>(TransactionBody)> run,
                                   FreeingBody body) {
  FreeMethod method = FreeMethod::kGroupRecord;
  const auto attempt = [&](Transaction& transaction) { return body(transaction, method); };
  const Status status = co_await run(attempt);
  if (!IsDamage(status)) {
    co_return status;
  }
  method = FreeMethod::kGarbageInode;
  co_return co_await run(attempt);
}

}  // namespace diskbound
