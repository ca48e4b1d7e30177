// Takes blocks from the volume reserve of reserves.h.
#pragma once

#include "node/space/reservation.h"
#include "node/space/space_monitor.h"

namespace diskbound {

class VolumeReserve {
 public:
  VolumeReserve(TransactionRunner& runner, SlotIndex slot, AllocationPool& pool,
                const ReservationTracker& reservations, const SpaceMonitor& monitor)
      : runner_(runner), slot_(slot), pool_(pool), reservations_(reservations), monitor_(monitor) {}

  // Grows the pool until `block_count` blocks are unreserved, or fails with ENOSPC.
  Task<Status> RefillPool(uint64_t block_count);
  // Takes a block for a list of advisory locks that replaces `previous_block`, which may be
  // kNoBlock. Returns nothing if the lock reserve is empty. See journal/locks-on-a-full-volume.md.
  Task<Result<std::optional<BlockNumber>>> TakeLockBlock(BlockNumber previous_block);

 private:
  TransactionRunner& runner_;
  const SlotIndex slot_;
  AllocationPool& pool_;
  const ReservationTracker& reservations_;
  const SpaceMonitor& monitor_;
};

}  // namespace diskbound
