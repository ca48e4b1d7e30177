#include "node/file/tail_merge.h"

namespace diskbound {
namespace {

// Commits `extended`, whose last block has been taken and gets the contents `tail_data`.
Task<Status> CommitExtension(LockedInode& inode, Extent extended,
                             std::span<const uint8_t> tail_data) {
  Allocator& allocator = inode.GetSession().GetAllocator();
  const BlockRun run = {extended.block + (extended.block_count - 1), 1};
  Status status = co_await inode.GetSession().GetChannel().Write(GetFirstSector(run.block),
                                                                 tail_data, Priority::kMetadata);
  if (HasErrorKind(status, ErrorKind::kUnknownOutcome)) {
    allocator.PutBackAfterDrain(run);
    co_return status;
  }
  if (HasErrorKind(status, ErrorKind::kMediumError)) {
    allocator.Retire(run);
    co_return status;
  }
  if (status) {
    Reservation tree_reservation(allocator);
    const ExtentChange change = {
        .added = {extended}, .tree_reservation = tree_reservation, .is_extension = true};
    const CommitOptions options = {.visibility = Visibility::kInternal};
    const auto wait_for_data = []() -> Task<Status> { co_return Status(); };
    status = co_await inode.Commit(change, options, wait_for_data);
  }
  if (!status) {
    allocator.PutBack(run);
  }
  co_return status;
}

}  // namespace

bool MayDrainReserves(const LockedInode& inode, uint64_t size) {
  const Inode& value = inode.GetValue();
  if (size >= value.size || size % kBlockSize == 0 || value.extents.empty()) {
    return false;
  }
  // The last block, a new top node, and two nodes on each other level.
  const uint64_t max_block_count = 2 + 2 * value.extents.front().height;
  return inode.GetSession().GetAllocator().NeedsRefill(max_block_count);
}

Task<Status> MergeTailBlock(LockedInode& inode) {
  const uint64_t end = GetBlockCount(inode.GetValue().size);
  ExtentList extents;
  CO_RETURN_IF_ERROR(co_await inode.GetReader().FindExtents(
      inode.GetValue().extents, end - std::min<uint64_t>(end, 2), end, extents));
  if (extents.size() != 2 || extents.front().block_count >= kMaxExtentBlockCount) {
    co_return Status();
  }
  Extent extended = extents.front();
  Session& session = inode.GetSession();
  const BlockNumber block = GetRun(extended).GetEnd();
  const Superblock& superblock = session.GetVolume().GetSuperblock();
  // An extent lies in one group. During the read, another call could take `block`.
  if (superblock.GetGroup(block) != superblock.GetGroup(extended.block) ||
      !session.GetAllocator().TryTakeBlock(block)) {
    co_return Status();
  }
  ++extended.block_count;
  Bytes data(extended.block_count * kBlockSize);
  if (const Status status = co_await inode.Read(extended.file_block * kBlockSize, data); !status) {
    session.GetAllocator().PutBack({block, 1});
    co_return status;
  }
  extended.checksum = ComputeChecksum(data, superblock.volume_key);
  co_return co_await CommitExtension(inode, extended, std::span(data).last(kBlockSize));
}

}  // namespace diskbound
