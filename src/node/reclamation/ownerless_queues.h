// Finds the orphans in the queues of slots that have no live owner.
#pragma once

#include "node/reclamation/orphan_pinner.h"

namespace diskbound {

// A queue is read again only after every orphan from its previous read has been untracked.
class OwnerlessQueues {
 public:
  OwnerlessQueues(TransactionRunner& runner, const Membership& membership, OrphanPinner& pinner)
      : runner_(runner), membership_(membership), pinner_(pinner) {}

  // Appends the entries of the queues that this node is responsible for to `orphans`. With
  // `retries_damage`, also reads the queues that had a damaged record.
  Task<> CollectOrphans(std::vector<QueuedOrphan>& orphans, bool retries_damage);
  // Tells the nodes that wait for space how many orphans of each queue are among `damaged`.
  Task<> PublishDamagedCounts(std::vector<QueuedOrphan> damaged);
  // The incarnation that `slot` had when its tracked orphans were read.
  [[nodiscard]] Incarnation GetLastOwner(SlotIndex slot) const {
    return queues_.at(slot).last_owner;
  }
  // Reports that the caller has finished with one orphan from the queue of `slot`.
  void UntrackOrphan(SlotIndex slot);

 private:
  struct TrackedQueue {
    Incarnation last_owner;
    size_t orphan_count = 0;
  };

  Task<Status> CollectQueue(SlotIndex index, std::vector<QueuedOrphan>& orphans);

  TransactionRunner& runner_;
  const Membership& membership_;
  OrphanPinner& pinner_;
  std::map<SlotIndex, TrackedQueue> queues_;
  // The slots whose queue had a damaged record at its last read.
  std::set<SlotIndex> damaged_slots_;
  // The slots whose queues this incarnation has read.
  std::set<SlotIndex> scanned_slots_;
};

}  // namespace diskbound
