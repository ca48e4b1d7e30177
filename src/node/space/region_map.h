// Whole groups move between a region's map and their owners without their group records.
// spec/free_groups.pml states the rules.
#pragma once

#include "format/space_records.h"
#include "node/transaction/transaction_runner.h"

namespace diskbound {

// Returns the record of `region` with the changes of `transaction`, bypassing the cache.
Task<Result<Region>> LoadRegion(const Superblock& superblock, Transaction& transaction,
                                uint64_t region);

// Returns the bitmap of the initialized `group`, which `transaction` must then write. Creates the
// record if the group has none.
Task<Result<Group>> LoadOrCreateGroup(TransactionRunner& runner, Transaction& transaction,
                                      uint64_t group);

// Removes up to `max_count` groups from `first_group` on from the map of its region, and returns
// them. The same transaction must give their blocks an owner.
Task<Result<std::vector<uint64_t>>> TakeWholeGroups(const Superblock& superblock,
                                                    Transaction& transaction, uint64_t first_group,
                                                    size_t max_count);

// Adds `groups`, which are mapped groups of one region, to its map. Their bitmaps must be full.
Task<Status> FreeWholeGroups(const Superblock& superblock, Transaction& transaction,
                             std::span<const uint64_t> groups);

// Whether the region of `group` is readable and says that it has a record. A valid record does not
// prove that, because an aborted initialization leaves one too.
Task<Result<bool>> HasGroupRecord(TransactionRunner& runner, uint64_t group);

}  // namespace diskbound
