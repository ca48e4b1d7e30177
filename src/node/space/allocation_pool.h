// The blocks that one incarnation may write, in memory and in its slot's pool records.
#pragma once

#include "node/space/group_search.h"

namespace diskbound {

// Mechanism only; Allocator decides when the pool grows and shrinks. A block of the pool is
// free or taken. A taken block is put back, or consumed by a transaction.
class AllocationPool {
 public:
  AllocationPool(TransactionRunner& runner, SlotIndex slot, DamageMap& damage);

  [[nodiscard]] uint64_t GetFreeCount() const { return free_count_; }
  // The free blocks of damaged records. Take uses them only when no other block is free.
  [[nodiscard]] uint64_t GetUnusableCount() const;
  [[nodiscard]] bool HasDamagedRecord() const { return !damaged_indexes_.empty(); }
  [[nodiscard]] bool IsInDamagedRecord(const BlockRun& run) const;
  // The number of runs in the pool records, or `max_count` if that is smaller.
  [[nodiscard]] uint64_t CountRuns(uint64_t max_count) const;
  // Free and taken blocks.
  [[nodiscard]] uint64_t GetSize() const;
  // How many more groups the pool can hold after a fold.
  [[nodiscard]] size_t GetUnusedRecordCount() const;
  // The groups that have a record in the pool.
  [[nodiscard]] std::vector<GroupSearch::Candidate> GetGroups() const;

  // Takes between 1 and `max_count` contiguous blocks. A block must be free. While the pool has
  // several groups, `is_bulk` keeps the data of large files apart from inodes and small files.
  BlockRun Take(uint64_t max_count, bool is_bulk);
  void PutBack(BlockRun run);
  // Moves one block of the group at `group_index` from the bitmap into the pool, and takes it.
  // Returns nothing unless more than `kept_count` blocks are free there and a record can hold it.
  Task<Result<std::optional<BlockNumber>>> TakeFromBitmap(uint64_t group_index,
                                                          uint64_t kept_count);

  // Makes sure that the commit of `transaction` can record its consumed runs: it reserves room in
  // the allocation log, or moves the runs from the allocation log change into the pool records.
  Task<Status> PrepareCommit(Transaction& transaction);
  // Like PrepareCommit, but always writes the pool records. With `may_use_allocation_log`, the runs
  // of damaged records stay in the allocation log change.
  Task<Status> ConsumeInRecords(Transaction& transaction, bool may_use_allocation_log);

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
  // Call after a transaction has failed with damage. Probes the pool records that it may have
  // written and stops using the damaged ones. Returns whether another attempt may succeed.
  Task<bool> ExcludeDamagedRecords();
  Task<> RestoreRepairedRecords();

 private:
  // One pool record, and which of its blocks are free.
  struct Segment {
    // As on the device, apart from the owner.
    PoolRecord record;
    BlockMask free;
    BlockMask retired;
    // The last transaction that wrote the record has not committed.
    bool is_suspect = false;
  };
  // The new contents of pool records, by index.
  using Edits = std::map<size_t, PoolRecord>;

  // The free and taken blocks of `segment`.
  [[nodiscard]] BlockMask GetUnconsumedBlocks(const Segment& segment) const;
  [[nodiscard]] std::optional<size_t> FindSegment(uint64_t group) const;
  [[nodiscard]] std::optional<size_t> FindUnusedRecord(
      const Edits& edits, const std::vector<GroupSearch::Candidate>& groups) const;
  Segment& SelectSegment(bool is_bulk);
  // Returns the entry of `edits` for the record at `index`, adding it if needed.
  PoolRecord& EditRecord(Edits& edits, size_t index) const;
  void RemoveConsumed(std::span<const BlockRun> runs, Edits& edits) const;
  // Takes the pool's mutex for the rest of the attempt and folds the allocation log into the
  // result.
  Task<Edits> BeginEdits(Transaction& transaction);
  Task<Status> WriteEdits(Transaction& transaction, Edits edits);
  // Frees the given free blocks of each segment.
  Task<Status> FreeSegmentBlocks(std::map<size_t, BlockMask> removals);
  Task<Status> FreeTakenBlocks(const std::map<size_t, BlockMask>& removals);
  Task<Result<uint64_t>> TryGrow(std::vector<GroupSearch::Candidate> groups, uint64_t block_count,
                                 bool uses_volume_reserve);
  [[nodiscard]] bool HasAllocationLogRoom(size_t count) const;
  void ReserveAllocationLogRuns(Transaction& transaction, size_t count);
  // Whether the record at `index` and the record of its group are both undamaged.
  [[nodiscard]] bool CanFreeBlocks(size_t index) const;
  Task<> ProbePoolRecord(size_t index);
  Task<> ExcludeGroupIfDamaged(uint64_t group);
  // Moves the allocation log's consumed runs into the pool records.
  Task<> CheckpointInBackground();

  TransactionRunner& runner_;
  const Superblock& superblock_;
  const SlotIndex slot_;
  DamageMap& damage_;
  std::vector<Segment> segments_;
  // The records that are not written any more. Their consumed runs stay in the allocation log.
  std::set<size_t> damaged_indexes_;
  // The segments that Take tries first, for bulk data and for everything else.
  size_t bulk_cursor_ = 0;
  size_t small_cursor_ = 0;
  uint64_t free_count_ = 0;
  // Serializes the transactions that write pool records.
  Semaphore mutex_;
  // Room in the allocation log for the runs of transactions that are committing.
  size_t reserved_run_count_ = 0;
  bool is_checkpointing_ = false;
};

}  // namespace diskbound
