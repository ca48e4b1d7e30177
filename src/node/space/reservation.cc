#include "node/space/reservation.h"

namespace diskbound {

uint64_t ReservationTracker::GetUnreservedCount() const {
  const uint64_t usable_count = pool_.GetFreeCount() - pool_.GetUnusableCount();
  return usable_count - std::min(usable_count, reserved_count_);
}

bool ReservationTracker::CanReserve(uint64_t block_count, ReserveAccess reserve_access) const {
  return GetUnreservedCount() >=
         block_count +
             (reserve_access == ReserveAccess::kNone ? kNodeReserveSize + replacement_count_ : 0);
}

bool ReservationTracker::IsPoolIdle() const {
  return reserved_count_ == 0 &&
         pool_.GetRecords().GetUnconsumedCount() == pool_.GetFreeCount() + retained_count_;
}

void ReservationTracker::PutBack(BlockRun run) {
  pool_.PutBack(run);
  changed_.NotifyAll();
}

uint64_t ReservationTracker::GetShortfall() const {
  const uint64_t demand = demands_.empty() ? 0 : *demands_.rbegin() + replacement_count_;
  return demand - std::min(demand, GetUnreservedCount());
}

uint64_t ReservationTracker::GetMinShortfall() const {
  const uint64_t demand = demands_.empty() ? 0 : *demands_.begin();
  return demand <= kNodeReserveSize ? 0 : demand - std::min(demand, GetUnreservedCount());
}

ReservationTracker::Demand ReservationTracker::AddDemand(uint64_t block_count,
                                                         ReserveAccess reserve_access) {
  return demands_.insert(block_count +
                         (reserve_access == ReserveAccess::kNone ? kNodeReserveSize : 0));
}

void ReservationTracker::AdjustReplacementCount(int64_t difference) {
  CHECK(static_cast<int64_t>(replacement_count_) + difference >= 0);
  replacement_count_ += difference;
  if (difference < 0) {
    changed_.NotifyAll();
  }
}

Reservation::Reservation(ReservationTracker& tracker, uint64_t count)
    : tracker_(tracker), count_(count) {
  CHECK(count <= tracker.GetUnreservedCount());
  tracker.reserved_count_ += count;
}

void Reservation::SetFile(BlockNumber inode_block, uint64_t size) {
  large_file_ = size >= kMinLargeFileSize ? inode_block : kNoBlock;
}

void Reservation::TakeFrom(Reservation& source, uint64_t count) {
  CHECK(&source.tracker_ == &tracker_);
  count = std::min(count, source.count_);
  source.count_ -= count;
  count_ += count;
  if (source.large_file_ != kNoBlock) {
    large_file_ = source.large_file_;
  }
}

BlockRun Reservation::TakeRun(uint64_t max_count) {
  // A single block is usually an extent tree node, which the next commit would turn into a hole.
  const BlockNumber large_file = max_count > 1 ? large_file_ : kNoBlock;
  const BlockRun run = tracker_.pool_.Take(std::min(max_count, count_), large_file);
  count_ -= run.count;
  tracker_.reserved_count_ -= run.count;
  tracker_.taken_counts_.total_count += run.count;
  tracker_.taken_counts_.small_file_count += large_file == kNoBlock ? run.count : 0;
  return run;
}

void Reservation::Release() {
  if (count_ > 0) {
    CHECK(tracker_.reserved_count_ >= count_);
    tracker_.reserved_count_ -= std::exchange(count_, 0);
    tracker_.changed_.NotifyAll();
  }
}

}  // namespace diskbound
