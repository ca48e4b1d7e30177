// The blocks that one incarnation may write, and their transfer from and to the bitmap.
#pragma once

#include "node/space/pool_records.h"

namespace diskbound {

// Mechanism only: PoolSizePolicy decides how large the pool is. A block of the pool is free or
// taken. A taken block is put back, retired, or consumed by a transaction.
class AllocationPool {
 public:
  AllocationPool(TransactionRunner& runner, PoolRecords& records, DamageMap& damage);

  [[nodiscard]] PoolRecords& GetRecords() const { return records_; }
  [[nodiscard]] uint64_t GetFreeCount() const { return free_count_; }
  // The free blocks of damaged records. Take uses them only when no other block is free.
  [[nodiscard]] uint64_t GetUnusableCount() const;

  // The free blocks in partly used groups that no large file is filling.
  [[nodiscard]] uint64_t GetFragmentCount() const;

  // Takes between 1 and `max_count` contiguous blocks. A block must be free. `large_file` is the
  // inode block of the large file whose data they are for, or kNoBlock. While the pool has enough
  // groups, each large file fills one of its own, so that its deletion frees whole groups.
  BlockRun Take(uint64_t max_count, BlockNumber large_file = kNoBlock);
  // Takes `block` if it is free in an undamaged record.
  bool TryTakeBlock(BlockNumber block);
  void PutBack(BlockRun run);
  // Moves one block of the group at `group_index` from the bitmap into the pool, and takes it.
  // Returns nothing unless more than `kept_count` blocks are free there and a record can hold it.
  Task<Result<std::optional<BlockNumber>>> TakeFromBitmap(uint64_t group_index,
                                                          uint64_t kept_count);
  // Moves the free blocks of `groups` into the pool, as far as it has records, and takes them. A
  // candidate of a region's map stands for one group.
  Task<Result<GroupMasks>> TakeFromGroups(std::span<const SpaceCandidate> groups);
  // Returns the taken blocks `removals` to the bitmap. After a failure they are free in the pool.
  Task<Status> FreeOrPutBack(GroupMasks removals);

  // Moves up to `block_count` free blocks of `groups` into the pool, and returns how many. Only
  // with `uses_volume_reserve` does that include the groups' part of the volume reserve.
  Task<Result<uint64_t>> Grow(const std::vector<GroupSearch::Candidate>& groups,
                              uint64_t block_count, bool uses_volume_reserve = false);
  // Moves up to `max_count` blocks from `released`, which `transaction` removes from their owner,
  // to `edits`. They become free in the pool at the commit.
  void AddReleasedBlocks(Transaction& transaction, GroupMasks& released, uint64_t max_count,
                         PoolRecords::Edits& edits);
  // Frees up to `block_count` free blocks, from the groups that hold the fewest.
  Task<Status> Shrink(uint64_t block_count);
  // Frees the smallest group that has no taken block and at most `max_block_count` free ones, which
  // leaves its record unused. Returns false if there is none.
  Task<Result<bool>> EvictGroup(uint64_t max_block_count);

  // For taken blocks whose write the device has refused. The pool does not take them again.
  void Retire(BlockRun run);
  // Returns the retired blocks to the bitmap, so that they occupy no record.
  Task<> FreeRetiredBlocks();

 private:
  using Edits = PoolRecords::Edits;
  // The state of the pool's blocks in one group.
  struct Segment {
    BlockMask free;
    BlockMask retired;
    // The large file that took blocks last.
    BlockNumber large_file = kNoBlock;
    // The value of `grow_count_` when blocks were last added.
    uint64_t grow_number = 0;
    // See SpaceCandidate. Cleared when small files take the group.
    bool is_for_large_files = false;
  };

  // Both return a group with a free block.
  uint64_t SelectSmallFileGroup();
  uint64_t SelectLargeFileGroup(BlockNumber large_file);
  [[nodiscard]] bool IsUsable(uint64_t group, const Segment& segment) const;
  void EraseSegmentIfEmpty(uint64_t group);
  void AddFreeBlocks(const GroupMasks& additions);
  // Each adds up to `max_count` blocks of `candidate` to `edits` and `additions`.
  Task<Status> AddFromBitmap(Transaction& transaction, GroupSearch::Candidate candidate,
                             uint64_t max_count, bool uses_volume_reserve, Edits& edits,
                             GroupMasks& additions);
  Task<Status> AddFromRegionMap(Transaction& transaction, GroupSearch::Candidate candidate,
                                uint64_t max_count, Edits& edits, GroupMasks& additions);
  Task<Result<uint64_t>> TryGrow(std::vector<GroupSearch::Candidate> groups, uint64_t block_count,
                                 bool uses_volume_reserve);
  // Both return `removals` to the bitmap. The first is for free blocks.
  Task<Status> FreeSegmentBlocks(GroupMasks removals);
  Task<Status> FreeTakenBlocks(GroupMasks removals);
  // Whether the pool record and the bitmap of `group` are both undamaged.
  [[nodiscard]] bool CanFreeBlocks(uint64_t group) const;
  Task<> ExcludeIfDamaged(GroupSearch::Candidate candidate);

  TransactionRunner& runner_;
  const Superblock& superblock_;
  PoolRecords& records_;
  DamageMap& damage_;
  // By group. Each has a free or a retired block.
  std::map<uint64_t, Segment> segments_;
  // The group that inodes and small files are filling.
  std::optional<uint64_t> small_file_group_;
  uint64_t grow_count_ = 0;
  // The number of set bits in all Segment::free.
  uint64_t free_count_ = 0;
};

}  // namespace diskbound
