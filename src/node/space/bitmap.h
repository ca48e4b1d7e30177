// Operations on the free bitmap and on pool records that any node may perform.
#pragma once

#include "node/space/region_map.h"
#include "node/space/reserves.h"

namespace diskbound {

// The number of maximal sequences of set bits in `mask`.
inline size_t GetRunCount(const BlockMask& mask) { return (mask & ~(mask << 1)).count(); }

uint64_t CountBlocks(const GroupMasks& masks);

// Fails with EIO if the blocks lie outside the data area, hold group records or are in `masks`.
Status AddBlocks(const Superblock& superblock, BlockNumber block, uint64_t count,
                 GroupMasks& masks);

// Marks the blocks as free when `transaction` commits. The same transaction must remove them from
// their owner. Fails with EIO if one is free already. With `allows_cached`, it does not read a
// group record that this node has changed last.
Task<Status> FreeBlocks(TransactionRunner& runner, Transaction& transaction, GroupMasks masks,
                        bool allows_cached = false);

// The step of FreeBlocks that changes the record of the group at `index`. Returns its previous
// value.
Task<Result<Group>> FreeInGroupRecord(TransactionRunner& runner, Transaction& transaction,
                                      uint64_t index, BlockMask mask, bool allows_cached = false);

// Like FreeBlocks, for blocks that an inode owned.
Task<Status> FreeUsedBlocks(TransactionRunner& runner, Transaction& transaction, GroupMasks masks);

// Sets the hint Region::is_full, unless the region's map has a free group.
Task<Status> SetRegionFull(TransactionRunner& runner, uint64_t region, bool is_full);

// Counts what `owner`, whose journal is closed, still has in the pool of `slot`. With `releases`,
// which requires that no write of `owner` can land any more, frees it instead. A damaged
// record counts as at least one block, so the slot stays in quarantine.
Task<Result<uint64_t>> ReleaseOrQuarantinePool(TransactionRunner& runner, SlotIndex slot,
                                               Incarnation owner, const Journal& journal,
                                               bool releases);

// Returns VolumeRecord::group_count, or `known_count` if that record and its backup are damaged.
// A volume only grows, so an old count is safe.
Task<Result<uint64_t>> ReadGroupCount(Volume& volume, uint64_t known_count);

// Each rewrites records with their own values, and returns whether that has met damage. The first
// covers the records that freeing blocks of the initialized `group` can change.
Task<bool> IsGroupDamaged(TransactionRunner& runner, uint64_t group);
Task<bool> IsRegionDamaged(TransactionRunner& runner, uint64_t region);

// Like FreeUsedBlocks, for one block.
Task<Status> FreeUsedBlock(TransactionRunner& runner, Transaction& transaction, BlockNumber block);

}  // namespace diskbound
