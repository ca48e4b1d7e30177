#include "node/space/stray_write_drain.h"

#include "base/coverage.h"

namespace diskbound {

bool StrayWriteDrain::OccupiesHalfOfPool() const {
  const Superblock& superblock = runner_.GetVolume().GetSuperblock();
  std::set<uint64_t> groups;
  for (const BlockRun& run : undrained_runs_) {
    groups.insert(superblock.GetGroup(run.block));
  }
  return groups.size() * 2 > superblock.pool_record_count;
}

Task<Status> StrayWriteDrain::DrainDevice(bool is_space_short) {
  if (!is_drain_supported_ && (is_space_short || OccupiesHalfOfPool())) {
    co_await membership_.RotateKey();
  }
  const size_t count = undrained_runs_.size();
  const Status status = co_await runner_.GetVolume().GetDevice().DrainOwnCommands();
  if (status) {
    is_drain_supported_ = true;
    CountBranch("allocator.stray_writes_drained");
    for (size_t index = 0; index < count; ++index) {
      reservations_.PutBack(undrained_runs_[index]);
    }
    undrained_runs_.erase(undrained_runs_.begin(), undrained_runs_.begin() + count);
  } else if (status.error().kind == ErrorKind::kCannotDrain) {
    is_drain_supported_ = false;
    if (OccupiesHalfOfPool() && !membership_.CanRotateKey()) {
      runner_.GetChannel().Revoke("writes with unknown outcomes occupy half of the pool");
    }
  }
  co_return status;
}

}  // namespace diskbound
