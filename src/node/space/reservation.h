// Promises of free blocks in the pool, which let a write be accepted before it has its blocks.
#pragma once

#include <set>

#include "node/space/allocation_pool.h"
#include "node/space/pool_size_policy.h"

namespace diskbound {

class Allocator;

// Just below the largest write, which is shorter if it comes from an unaligned buffer.
inline constexpr uint64_t kMinLargeFileSize = kMaxTransferSize - kBlockSize;

// Which of the reserves in reserves.h a request may use.
enum class ReserveAccess : uint8_t {
  kNone,
  // The node reserve. For growth that a user can repeat without limit, such as a directory's.
  kNodeReserve,
  // Both reserves. For changes that free or replace blocks, and for commits of accepted writes.
  kVolumeReserve,
};

// Counts the free blocks of the pool that are reserved, and those that callers are waiting for.
class ReservationTracker {
 public:
  using Demand = std::multiset<uint64_t>::const_iterator;

  ReservationTracker(Runtime& runtime, AllocationPool& pool) : pool_(pool), changed_(runtime) {}

  [[nodiscard]] uint64_t GetUnreservedCount() const;
  [[nodiscard]] bool CanReserve(uint64_t block_count, ReserveAccess reserve_access) const;
  [[nodiscard]] bool HasReservations() const { return reserved_count_ > 0; }
  // Whether no block of the pool is reserved or taken, apart from the retained ones.
  [[nodiscard]] bool IsPoolIdle() const;
  // Makes the taken `run` free and unreserved.
  void PutBack(BlockRun run);
  // Returns the blocks that have been taken since the previous call.
  TakenCounts ResetTakenCounts() { return std::exchange(taken_counts_, {}); }

  // Registers a caller that waits until CanReserve(block_count, reserve_access).
  Demand AddDemand(uint64_t block_count, ReserveAccess reserve_access);
  void RemoveDemand(Demand demand) { demands_.erase(demand); }
  [[nodiscard]] bool HasDemands() const { return !demands_.empty(); }
  // How many blocks the pool lacks for the largest demand.
  [[nodiscard]] uint64_t GetShortfall() const;
  // Likewise for the smallest one, or 0 if that may be a commit's.
  [[nodiscard]] uint64_t GetMinShortfall() const;

  [[nodiscard]] uint64_t GetReplacementCount() const { return replacement_count_; }
  void AdjustReplacementCount(int64_t difference);
  void AdjustRetainedCount(int64_t difference) { retained_count_ += difference; }

  // Notified whenever a waiting caller may be able to continue.
  WaitQueue& GetWaitQueue() { return changed_; }

 private:
  friend class Reservation;

  AllocationPool& pool_;
  // The sum of Reservation::GetCount().
  uint64_t reserved_count_ = 0;
  // The blocks that accepted writes need in place of blocks that await a drain or are retired.
  uint64_t replacement_count_ = 0;
  // See Allocator::AdjustRetainedCount.
  uint64_t retained_count_ = 0;
  TakenCounts taken_counts_;
  // The number of unreserved blocks that each waiting caller needs.
  std::multiset<uint64_t> demands_;
  WaitQueue changed_;
};

// A promise of free blocks in the pool. The destructor releases those that have not been taken.
class Reservation {
 public:
  // An empty reservation.
  explicit Reservation(Allocator& allocator);
  // Requires `count` <= tracker.GetUnreservedCount().
  Reservation(ReservationTracker& tracker, uint64_t count);
  Reservation(Reservation&& other) noexcept
      : tracker_(other.tracker_),
        count_(std::exchange(other.count_, 0)),
        large_file_(other.large_file_) {}
  ~Reservation() { Release(); }

  [[nodiscard]] uint64_t GetCount() const { return count_; }
  // Says that the blocks are for data of the inode in `inode_block`, which has at least `size`
  // bytes.
  void SetFile(BlockNumber inode_block, uint64_t size);
  // Moves up to `count` blocks from `source`, which belongs to the same allocator, and adopts its
  // file.
  void TakeFrom(Reservation& source, uint64_t count);
  // Takes between 1 and `max_count` contiguous blocks. GetCount() must be positive.
  BlockRun TakeRun(uint64_t max_count);
  void Release();

 private:
  ReservationTracker& tracker_;
  uint64_t count_;
  // See AllocationPool::Take.
  BlockNumber large_file_ = kNoBlock;
};

}  // namespace diskbound
