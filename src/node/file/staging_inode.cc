#include "node/file/staging_inode.h"

#include "base/coverage.h"
#include "node/file/block_writer.h"

namespace diskbound {

Task<Status> StagingInode::RunStep(uint64_t max_block_count, Step step) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (status_) {
    status_ = co_await TryStep(max_block_count, step).WithContext(call_);
  }
  co_return status_;
}

Task<Status> StagingInode::TryStep(uint64_t max_block_count, Step step) {
  if (!id_) {
    CO_RETURN_IF_ERROR(co_await Create());
  }
  if (root_.size() == Inode::kMaxExtentCount) {
    CO_RETURN_IF_ERROR(co_await CompactRoot());
  }
  Allocator& allocator = session_.GetAllocator();
  CO_ASSIGN_OR_RETURN(
      Reservation blocks,
      co_await allocator.Reserve(
          std::min<uint64_t>(max_block_count, Inode::kMaxExtentCount - root_.size()),
          ReserveAccess::kNone));
  const ExtentList extents = co_await step(blocks);
  ExtentList root = root_;
  root.insert(root.end(), extents.begin(), extents.end());
  const Status status = co_await session_.Run(
      [&](Transaction& transaction) {
        for (const Extent& extent : extents) {
          Allocator::Consume(transaction, GetRun(extent));
        }
        return WriteRoot(transaction, root);
      },
      Visibility::kInternal);
  if (status) {
    root_ = std::move(root);
  } else {
    for (const Extent& extent : extents) {
      allocator.PutBack(GetRun(extent));
    }
  }
  co_return status;
}

Task<Status> StagingInode::Create() {
  CountBranch("file.write_staged");
  InodeId id;
  CO_RETURN_IF_ERROR(co_await session_.Run(
      [&](Transaction& transaction) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(
            id, co_await AddGarbageInode(session_, transaction, {}, ReserveAccess::kNone));
        // A transaction must change a record, and this one has no other.
        co_return co_await session_.GetAllocator().ConsumeInPoolRecords(transaction);
      },
      Visibility::kInternal));
  id_ = id;
  on_created_(id);
  co_return Status();
}

// Extends the last node with the extents that follow it, or else combines the last run of entries
// of one height.
Task<Status> StagingInode::CompactRoot() {
  const Superblock& superblock = session_.GetVolume().GetSuperblock();
  const size_t capacity = superblock.extent_node_capacity;
  size_t first = root_.size();
  while (first > 0 && root_[first - 1].height == 0) {
    --first;
  }
  size_t end = root_.size();
  ExtentNode node;
  std::optional<BlockNumber> replaced_block;
  if (first > 0 && first < end &&
      nodes_.at(root_[first - 1].block).size() + end - first <= capacity) {
    replaced_block = root_[first - 1].block;
    node.entries = nodes_.at(*replaced_block);
  } else {
    first = end - 2;
    while (first > 0 && root_[first - 1].height == root_[first].height) {
      --first;
    }
    end = std::min(end, first + capacity);
  }
  node.entries.insert(node.entries.end(), root_.begin() + first, root_.begin() + end);
  const Bytes contents = EncodeBlock(node).value();
  Extent pointer = {.block_count = 1, .checksum = ComputeChecksum(contents, superblock.volume_key)};
  pointer.height = std::ranges::max(node.entries, {}, &Extent::height).height + 1;
  ExtentList root;
  CO_RETURN_IF_ERROR(co_await session_.Run(
      [&](Transaction& transaction) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(pointer.block, co_await session_.GetAllocator().AllocateBlock(
                                               transaction, ReserveAccess::kNone));
        transaction.WriteBlock(pointer.block, contents);
        root.assign(root_.begin(), root_.begin() + first - (replaced_block ? 1 : 0));
        root.push_back(pointer);
        root.insert(root.end(), root_.begin() + end, root_.end());
        CO_RETURN_IF_ERROR(co_await WriteRoot(transaction, root));
        GroupMasks freed;
        if (replaced_block) {
          CO_RETURN_IF_ERROR(AddBlocks(superblock, *replaced_block, 1, freed));
        }
        co_return co_await FreeUsedBlocks(session_.GetRunner(), transaction, std::move(freed));
      },
      Visibility::kInternal));
  if (replaced_block) {
    nodes_.erase(*replaced_block);
  }
  nodes_[pointer.block] = std::move(node.entries);
  root_ = std::move(root);
  co_return Status();
}

Task<Status> StagingInode::WriteRoot(Transaction& transaction, ExtentList root) {
  const RecordAddress address = id_.value().GetAddress();
  Result<Inode> inode = co_await transaction.Read<Inode>(address);
  // Only a takeover ends the inode's protection.
  if (HasErrorCode(inode, ESTALE) || (inode && !inode->reclaim_cursor.empty())) {
    CO_RETURN_IF_ERROR(co_await session_.ConfirmJournal());
    co_return MakeError(ErrorKind::kUnavailable, "the staging inode has been reclaimed");
  }
  CO_RETURN_IF_ERROR(inode);
  inode->extents = std::move(root);
  transaction.Write(address, *inode);
  co_return Status();
}

Task<Status> StagingInode::ReleaseExtents(Transaction& transaction) {
  CO_RETURN_IF_ERROR(co_await WriteRoot(transaction, {}));
  GroupMasks freed;
  for (const auto& [block, entries] : nodes_) {
    CO_RETURN_IF_ERROR(AddBlocks(session_.GetVolume().GetSuperblock(), block, 1, freed));
  }
  co_return co_await FreeUsedBlocks(session_.GetRunner(), transaction, std::move(freed));
}

}  // namespace diskbound
