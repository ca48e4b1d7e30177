// The transactions that move orphans between an orphan queue and a PinList.
#pragma once

#include <bitset>

#include "format/slot_area.h"
#include "node/reclamation/orphan_queue.h"

namespace diskbound {

using PinListSet = std::bitset<kPinListCount>;

// Returns the lists of `slot` that have an element or are damaged.
Task<Result<PinListSet>> FindUsedPinLists(TransactionRunner& runner, SlotIndex slot);

// The lists of a slot can share one physical sector.
Task<bool> AreAllPinListsUnreadable(TransactionRunner& runner, SlotIndex slot);

enum class PinOutcome : uint8_t {
  kPinned,
  // The queue record no longer lists the orphan.
  kAbsent,
  // The orphan fails CanBePinned, so no handle is open on it. It stays in the queue.
  kNotPinnable,
};

// Runs one transaction that moves a non-empty prefix of `orphans`, which are in one queue record,
// to the list at `address`. Returns the outcomes for that prefix. It allocates nothing.
Task<Result<std::vector<PinOutcome>>> PinOrphans(TransactionRunner& runner, RecordAddress address,
                                                 std::span<const QueuedOrphan> orphans);

// Makes `transaction` add `inode` to the list at `address`. The caller writes it to `block`.
Task<Status> AddNewInodeToPinList(TransactionRunner& runner, Transaction& transaction,
                                  RecordAddress address, BlockNumber block, Inode& inode);

// Makes `transaction` remove the inode in `block` from its list. The caller must give it a link.
// Fails with kDataLoss if it is not pinned.
Task<Status> RemoveFromPinList(TransactionRunner& runner, Transaction& transaction,
                               BlockNumber block);

inline constexpr size_t kMaxUnpinCount = Journal::kMaxOrphanCount * 2 / 3;

// Moves those of at most kMaxUnpinCount `inodes` that are in any list to this node's allocation
// log. They then wait for a grace period like new orphans, and can no longer get a link.
Task<Status> UnpinOrphans(TransactionRunner& runner, OrphanQueueWriter& queue,
                          std::span<const InodeBlock> inodes);

using UnpinPredicate = absl::FunctionRef<Task<Result<bool>>(std::span<const InodeBlock>)>;

// Like UnpinOrphans, for the first elements of the list at `address`. Each attempt passes them to
// `may_unpin` after reading them, even if there are none.
Task<Status> UnpinListPrefix(TransactionRunner& runner, OrphanQueueWriter& queue,
                             RecordAddress address, UnpinPredicate may_unpin);

}  // namespace diskbound
