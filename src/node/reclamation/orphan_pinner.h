// Keeps open orphans out of the orphan queues, so that neither those nor the open lists limit them.
#pragma once

#include <deque>

#include "node/membership/membership.h"
#include "node/reclamation/pin_list.h"
#include "node/reclamation/queue_change_tracker.h"

namespace diskbound {

// No reclaimer sees a pinned orphan. Once it is closed, or its pinner has left, it becomes a new
// orphan again, and any other node that has it open protects it during the following grace period.
class OrphanPinner {
 public:
  // `is_open` says whether this node has a handle on the inode.
  OrphanPinner(TransactionRunner& runner, Membership& membership, OrphanQueueWriter& queue,
               std::function<bool(InodeBlock)> is_open);

  // Unpins closed orphans and empties abandoned lists until the channel is revoked.
  Task<> Run();

  // Pins the orphans of every queue that this node has open.
  Task<Status> PinOpenOrphans();
  // Likewise, but omits the records that earlier calls have covered. The result takes the place of
  // a list of the open files, and names what could not be pinned. One call at a time.
  Task<Result<OpenFileReport>> PinNewOpenOrphans();
  // Must follow each report that lists the open files.
  void RecordListedReport() { changes_.Reset(); }

  // `orphans` are in one queue record. Returns an outcome for each, or nothing after an error.
  Task<std::vector<std::optional<PinOutcome>>> PinRecord(std::span<const QueuedOrphan> orphans);

  // An unnamed file is pinned from its first commit on, so no reclaimer knows it when it is linked.
  // Makes `transaction`, which writes the new `inode` to `block`, pin it.
  Task<Status> PinNewInode(Transaction& transaction, BlockNumber block, Inode& inode);
  // Undoes PinNewInode in `transaction`, which must give the inode a link.
  Task<Status> UnpinForLink(Transaction& transaction, BlockNumber block);

  // Schedules the lists of `slot`, which has no live owner, to be emptied. Returns whether that is
  // expected to release orphans.
  Task<Result<bool>> AdoptLists(SlotIndex slot);

  [[nodiscard]] size_t GetPinnedCount() const { return pinned_.size(); }
  // Whether orphans are on their way from a list to this node's queue.
  [[nodiscard]] bool IsUnpinning() const { return is_unpinning_; }
  // Whether an abandoned list waits for the reclaimer to notice that an orphan has left its queue.
  [[nodiscard]] bool AwaitsReclaimer() const { return awaits_reclaimer_; }

 private:
  // Pins the open orphans in `ranges`, which has an element per slot. Returns the records that must
  // stay protected.
  using HeldRecords = std::vector<std::pair<SlotIndex, uint32_t>>;
  Task<Result<HeldRecords>> PinRanges(std::vector<QueueRange> ranges);
  Task<Status> PinQueue(SlotIndex slot, QueueRange range, HeldRecords& all_held_records);
  RecordAddress SelectList();
  void BorrowListsOfNextLiveSlot();
  Task<Status> UnpinClosedOrphans();
  Task<> EmptyAbandonedLists();
  // Both return whether nothing is left to do for `slot`.
  Task<Result<bool>> EmptyLists(SlotIndex slot);
  Task<Result<bool>> EmptyList(SlotIndex slot, uint32_t index);

  TransactionRunner& runner_;
  const Superblock& superblock_;
  Membership& membership_;
  OrphanQueueWriter& queue_;
  std::function<bool(InodeBlock)> is_open_;
  QueueChangeTracker changes_{superblock_};
  // Held while pinning, because all such transactions change the head of one list.
  Semaphore mutex_;
  // The orphans that this node has pinned, in the order of their next check. Each is open on some
  // node, or was at its last check.
  std::deque<InodeBlock> pinned_;
  uint32_t list_index_ = 0;
  // The peer whose lists this node uses because its own are unreadable.
  std::optional<SlotIndex> borrowed_slot_;
  // This slot's lists that may still have elements from an earlier owner.
  PinListSet inherited_lists_;
  // The slots whose lists are to be emptied, with the time of the next attempt after damage.
  std::map<SlotIndex, std::optional<Instant>> abandoned_slots_;
  bool is_unpinning_ = false;
  bool awaits_reclaimer_ = false;
};

}  // namespace diskbound
