#include "node/lock/void_lock_sweeper.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "format/slot_state.h"
#include "node/file/attachment.h"
#include "node/volume/volume_record.h"

namespace diskbound {
namespace {

// Returns whether it has freed the lock list of `id`, which it does only if that is in `block`.
Task<Result<bool>> FreeListIfVoid(Session& session, InodeId id, BlockNumber block) {
  bool is_void = false;
  const auto free_list = [&](Transaction& transaction) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(
        AttachedList<NodeLock> list,
        co_await ReadAttachedList<NodeLock>(session, transaction, id, &Inode::file_locks));
    is_void = list.inode.file_locks.block == block;
    for (; is_void && !list.entries.empty(); list.entries.pop_back()) {
      CO_ASSIGN_OR_RETURN(is_void,
                          co_await session.GetReader().IsJournalClosed(list.entries.back().holder));
    }
    if (!is_void) {
      co_return Status();
    }
    co_return co_await WriteAttachedList(session, transaction, id, &Inode::file_locks, list);
  };
  const Status status = co_await session.Run(free_list, Visibility::kInternal);
  // A free block keeps its contents, so the inode may be gone.
  if (HasErrorCode(status, ESTALE) || IsDamage(status)) {
    co_return false;
  }
  co_return status.map([&] { return is_void; });
}

}  // namespace

Task<Result<bool>> VoidLockSweeper::FreeVoidLists(Session& session) {
  constexpr uint64_t kBlocksPerRead = kMaxTransferSize / kBlockSize;
  constexpr size_t kConcurrency = 4;
  static_assert(kBlocksPerGroup % kBlocksPerRead == 0);
  const uint64_t initial_count = freed_count_;
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  std::vector<std::pair<Incarnation, int>> membership;
  for (const auto& slot : session.GetMembership().GetTable()) {
    membership.push_back(GetSlotProgress(slot.value));
  }
  if (membership != swept_membership_) {
    Volume& volume = session.GetVolume();
    CO_ASSIGN_OR_RETURN(const VolumeRecord record, co_await ReadVolumeRecord(volume));
    const uint64_t block_count = std::min(record.group_count, kReserveGroupCount) * kBlocksPerGroup;
    const auto indexes = std::views::iota(uint64_t{0}, block_count / kBlocksPerRead);
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(indexes, kConcurrency, [&](uint64_t index) {
      return SweepBlocks(session, volume.GetSuperblock().GetFirstBlock(0) + index * kBlocksPerRead,
                         kBlocksPerRead);
    }));
    swept_membership_ = std::move(membership);
  }
  co_return freed_count_ > initial_count;
}

Task<Status> VoidLockSweeper::SweepBlocks(Session& session, BlockNumber first_block,
                                          uint64_t block_count) {
  Volume& volume = session.GetVolume();
  std::vector<Sector> sectors(block_count * kSectorsPerBlock);
  CO_RETURN_IF_ERROR(
      co_await volume.ReadSectors(GetFirstSector(first_block), sectors, Priority::kData));
  for (uint64_t index = 0; index < block_count; ++index) {
    const std::optional<InodeId> owner =
        FindLockListOwner(AsBytes(sectors).subspan(index * kBlockSize, kBlockSize),
                          volume.GetSuperblock().volume_key);
    if (owner) {
      CO_ASSIGN_OR_RETURN(const bool is_freed,
                          co_await FreeListIfVoid(session, *owner, first_block + index));
      if (is_freed) {
        CountBranch("advisory_lock.void_list_swept");
        ++freed_count_;
      }
    }
  }
  co_return Status();
}

}  // namespace diskbound
