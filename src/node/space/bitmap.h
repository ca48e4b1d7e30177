// Operations on the free bitmap and on pool records that any node may perform.
#pragma once

#include <map>

#include "node/space/reserves.h"
#include "node/transaction/transaction_runner.h"

namespace diskbound {

// A set of blocks, by group.
using GroupMasks = std::map<uint64_t, BlockMask>;

// The number of maximal sequences of set bits in `mask`.
inline size_t GetRunCount(const BlockMask& mask) { return (mask & ~(mask << 1)).count(); }

// Fails with EIO if the blocks lie outside the data area, hold group records or are in `masks`.
Status AddBlocks(const Superblock& superblock, BlockNumber block, uint64_t count,
                 GroupMasks& masks);

// Clears in `pool` the bits of those `runs` that lie in its group.
void RemoveRuns(const Superblock& superblock, std::span<const BlockRun> runs, PoolRecord& pool);

// Marks the blocks as free when `transaction` commits. The same transaction must remove them from
// their owner. Fails with EIO if one is free already.
Task<Status> FreeBlocks(TransactionRunner& runner, Transaction& transaction, GroupMasks masks);

// Like FreeBlocks, for blocks that an inode owned.
Task<Status> FreeUsedBlocks(TransactionRunner& runner, Transaction& transaction, GroupMasks masks);

// Sets the hint Region::is_full.
Task<Status> SetRegionFull(TransactionRunner& runner, uint64_t region, bool is_full);

// Counts what `owner`, whose journal is closed, still has in the pool of `slot`. With `releases`,
// which requires that no write of `owner` can land any more, frees it instead. A damaged
// record counts as at least one block, so the slot stays in quarantine.
Task<Result<uint64_t>> ReleaseOrQuarantinePool(TransactionRunner& runner, SlotIndex slot,
                                               Incarnation owner, const Journal& journal,
                                               bool releases);

// Returns VolumeRecord::group_count, or `known_count` if that record is damaged. A volume only
// grows, so an old count is safe.
Task<Result<uint64_t>> ReadGroupCount(Volume& volume, uint64_t known_count);

// Whether the region of `group` is readable and counts it as initialized. A valid record does not
// prove that, because an aborted initialization leaves one too.
Task<Result<bool>> IsGroupInitialized(TransactionRunner& runner, uint64_t group);

}  // namespace diskbound
