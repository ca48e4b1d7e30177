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

  // Takes between 1 and `max_count` contiguous blocks. A block must be free. While the pool has
  // several groups, `is_bulk` keeps the data of large files apart from inodes and small files.
  BlockRun Take(uint64_t max_count, bool is_bulk);
  void PutBack(BlockRun run);
  // Moves one block of the group at `group_index` from the bitmap into the pool, and takes it.
  // Returns nothing unless more than `kept_count` blocks are free there and a record can hold it.
  Task<Result<std::optional<BlockNumber>>> TakeFromBitmap(uint64_t group_index,
                                                          uint64_t kept_count);

  // Moves up to `block_count` free blocks of `groups` into the pool, and returns how many. Only
  // with `uses_volume_reserve` does that include the groups' part of the volume reserve.
  Task<Result<uint64_t>> Grow(const std::vector<GroupSearch::Candidate>& groups,
                              uint64_t block_count, bool uses_volume_reserve = false);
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
  // The state of the blocks of the pool record with the same index.
  struct Segment {
    BlockMask free;
    BlockMask retired;
  };

  // Returns the index of a segment with a free block.
  size_t SelectSegment(bool is_bulk);
  Task<Result<uint64_t>> TryGrow(std::vector<GroupSearch::Candidate> groups, uint64_t block_count,
                                 bool uses_volume_reserve);
  // Both return `removals`, which is keyed by segment index, to the bitmap. The first is for free
  // blocks.
  Task<Status> FreeSegmentBlocks(std::map<size_t, BlockMask> removals);
  Task<Status> FreeTakenBlocks(const std::map<size_t, BlockMask>& removals);
  // Whether the record at `index` and the record of its group are both undamaged.
  [[nodiscard]] bool CanFreeBlocks(size_t index) const;
  Task<> ExcludeGroupIfDamaged(uint64_t group);

  TransactionRunner& runner_;
  const Superblock& superblock_;
  PoolRecords& records_;
  DamageMap& damage_;
  std::vector<Segment> segments_;
  // The segments that Take tries first, for bulk data and for everything else.
  size_t bulk_cursor_ = 0;
  size_t small_cursor_ = 0;
  // The number of set bits in all Segment::free.
  uint64_t free_count_ = 0;
};

}  // namespace diskbound
