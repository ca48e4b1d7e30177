// Block allocation for one incarnation: reservations, the size of the pool, and ENOSPC.
#pragma once

#include "node/membership/membership.h"
#include "node/space/allocation_pool.h"
#include "node/space/peer_response_monitor.h"
#include "node/space/space_wait.h"
#include "node/volume/backoff.h"

namespace diskbound {

class Allocator;

// A promise of free blocks in the pool. What is left is given back on destruction.
class Reservation {
 public:
  explicit Reservation(Allocator& allocator, uint64_t count = 0)
      : allocator_(allocator), count_(count) {}
  Reservation(Reservation&& other) noexcept
      : allocator_(other.allocator_), count_(std::exchange(other.count_, 0)) {}
  ~Reservation() { Release(); }

  [[nodiscard]] uint64_t GetCount() const { return count_; }
  // Moves up to `count` blocks from `source`, which belongs to the same allocator.
  void TakeFrom(Reservation& source, uint64_t count);
  // Takes between 1 and `max_count` contiguous blocks. GetCount() must be positive.
  BlockRun TakeRun(uint64_t max_count);
  void Release();

 private:
  Allocator& allocator_;
  uint64_t count_;
  // Set by a request for a whole extent. The smaller requests that follow complete that extent.
  bool is_bulk_ = false;
};

// Which of the reserves in reserves.h a request may use.
enum class ReserveAccess : uint8_t {
  kNone,
  // The node reserve. For growth that a user can repeat without limit, such as a directory's.
  kNodeReserve,
  // Both reserves. For changes that free or replace blocks, and for commits of accepted writes.
  kVolumeReserve,
};

class Allocator {
 public:
  // `request_commits` asks the filesystem to publish the blocks that it has taken or reserved.
  Allocator(TransactionRunner& runner, Membership& membership, uint64_t group_count,
            std::function<void()> request_commits);

  // Waits for space that is on its way back, and fails with ENOSPC if there is none. Fails with
  // kUnavailable if that is still undecided after a lease period, once the call is cancelled, or
  // if the call holds a directory lock and would have to wait for a silent node. Returns fewer than
  // `block_count` blocks, but at least one, if the free space is too fragmented for the pool.
  Task<Result<Reservation>> Reserve(uint64_t block_count, ReserveAccess reserve_access);

  // Reserves up to `block_count` blocks without waiting, the node reserve included.
  Reservation ReserveAvailable(uint64_t block_count);
  // In how many runs `block_count` blocks of the pool can lie.
  [[nodiscard]] uint64_t GetMaxRunCount(uint64_t block_count) const {
    return pool_.CountRuns(block_count);
  }

  // Waits until the volume has `block_count` free blocks, and reserves none. Fails as Reserve does.
  Task<Status> WaitForFreeBlocks(uint64_t block_count);

  // Takes one block that `transaction` consumes if it commits.
  Task<Result<BlockNumber>> AllocateBlock(Transaction& transaction, ReserveAccess reserve_access);
  // Like AllocateBlock, for a list of advisory locks that replaces `previous_block`, or kNoBlock
  // for a file's first. On a full volume it uses the lock reserve; see lock_reserve.cc.
  Task<Result<BlockNumber>> AllocateLockBlock(Transaction& transaction, BlockNumber previous_block);
  // Makes `transaction` consume the taken `block`, and puts that back if it does not commit.
  void ConsumeOrPutBack(Transaction& transaction, BlockNumber block);
  // Like AllocateBlock, with a new allocation id.
  Task<Result<BlockPointer>> AllocateRecordBlock(Transaction& transaction,
                                                 ReserveAccess reserve_access);
  // Makes `transaction` consume blocks that have been taken. They stay taken if it does not commit.
  static void Consume(Transaction& transaction, BlockRun run);
  // Must follow the last change to the transaction's consumed runs.
  Task<Status> PrepareCommit(Transaction& transaction) { return pool_.PrepareCommit(transaction); }
  // Moves the transaction's consumed runs into the pool records, in place of the allocation log.
  Task<Status> ConsumeInPoolRecords(Transaction& transaction) {
    return pool_.ConsumeInRecords(transaction, /*may_use_allocation_log=*/false);
  }
  // Call after a transaction has failed with damage. Returns whether the cause may have been a
  // pool record, which another attempt avoids.
  Task<bool> ExcludeDamagedRecords() { return pool_.ExcludeDamagedRecords(); }
  // Whether the taken `run` can be consumed only while the allocation log has room for it.
  [[nodiscard]] bool IsInDamagedRecord(BlockRun run) const { return pool_.IsInDamagedRecord(run); }

  void PutBack(BlockRun run);
  // For taken blocks whose write the device has refused.
  void Retire(BlockRun run);
  // For taken blocks that a write may still reach. They are put back after a drain of the device.
  void PutBackAfterDrain(BlockRun run) { undrained_runs_.push_back(run); }

  // Adjusts the number of blocks that accepted writes need in place of blocks that await a drain.
  // Reservations of ReserveAccess::kNone leave them alone.
  void AdjustReplacementCount(int64_t difference) {
    replacement_count_ += difference;
    if (difference < 0) {
      pool_changed_.NotifyAll();
    }
  }

  // Fills the pool to its idle size, if there is space.
  Task<> Prefill();
  // Adapts the pool after each heartbeat, until the channel is revoked.
  Task<> Run();

  [[nodiscard]] uint64_t GetPoolSize() const { return pool_.GetSize(); }
  [[nodiscard]] uint64_t GetCapacity() const {
    return runner_.GetVolume().GetSuperblock().GetCapacity(group_count_);
  }
  // Also picks up a growth of the volume.
  Task<Result<SpaceSummary>> ReadSummary();
  // As of the last heartbeat.
  [[nodiscard]] SpaceSummary GetSummary() const { return Summarize(membership_.GetTable()); }

 private:
  friend class Reservation;

  [[nodiscard]] SpaceSummary Summarize(const SlotTable& table) const;
  [[nodiscard]] uint64_t GetUnreservedCount() const;
  [[nodiscard]] bool CanReserve(uint64_t block_count, ReserveAccess reserve_access) const;
  // How many unreserved blocks a refill aims for.
  [[nodiscard]] uint64_t GetTargetSize() const;
  // How many blocks the pool lacks for the waiting reservations.
  [[nodiscard]] uint64_t GetShortfall() const;
  [[nodiscard]] uint64_t GetRefillSize() const;
  // Whether the bitmap has enough, but no pool record is unused until this node's commits end.
  [[nodiscard]] bool AwaitsCommits(const SpaceSummary& summary) const;
  // Refills the pool until `block_count` more blocks can be reserved. Fails as Reserve does.
  // Returns early if the pool is at its limit and has an unreserved block.
  Task<Status> WaitForRefill(uint64_t block_count, ReserveAccess reserve_access,
                             bool waits_for_unresponsive_nodes);
  // Whether the responsive peers have had time to return their blocks, and a silent one is left.
  [[nodiscard]] bool AwaitsUnresponsiveNode() const;
  // Whether no block of the pool is reserved or taken.
  [[nodiscard]] bool IsPoolIdle() const;
  // Fails with ENOSPC unless the volume reserve brings the unreserved blocks to `block_count`.
  Task<Status> TakeFromVolumeReserve(uint64_t block_count);
  // Spawns Refill unless one is running.
  void StartRefill();
  Task<> Refill();
  // Returns false if no group has a free block that the pool can hold, now or after its commits.
  Task<Result<bool>> GrowPool(bool trusts_hints);
  // Repeats GrowPool while it finds more damaged groups and a shortfall remains.
  Task<Result<bool>> GrowPastDamagedGroups(bool trusts_hints);
  // Whether `summary` shows enough free blocks, and the last search met a damaged record.
  [[nodiscard]] bool IsShortfallDueToDamage(const SpaceSummary& summary) const;
  Task<Result<bool>> GrowWithoutUnusedRecord(bool trusts_hints);
  SpaceWait StartSpaceWait();
  // Like SpaceWait::Poll, and also accounts for the blocks that this node can free.
  Task<Result<SpaceSummary>> PollFrees(SpaceWait& wait);
  // Called when no group has a free block. Waits until the pool has grown or is large enough.
  Task<Status> WaitForReclaimedBlocks();
  // Runs WaitForReclaimedBlocks, and records its times for AwaitsUnresponsiveNode.
  Task<Status> AwaitPeers();
  Task<Status> DrainStrayWrites();
  // Returns the unreserved blocks that this node does not need to the bitmap.
  Task<> ShrinkPool(const SpaceSummary& summary);

  TransactionRunner& runner_;
  Membership& membership_;
  std::function<void()> request_commits_;
  DamageMap damage_;
  // When `damage_` forgets the refused blocks, in case the device has been repaired.
  Instant damage_expiry_time_{};
  PeerResponseMonitor missed_heartbeat_counts_;
  AllocationPool pool_;
  GroupSearch search_;
  uint64_t group_count_;
  uint64_t reserved_count_ = 0;
  uint64_t replacement_count_ = 0;
  // The number of unreserved blocks that each waiting reservation needs. One entry per caller.
  std::multiset<uint64_t> demands_;
  WaitQueue pool_changed_;
  bool is_refilling_ = false;
  // The number of refills that have ended.
  uint64_t refill_count_ = 0;
  // Whether the refill has found no free block, and waits for the peers.
  bool is_awaiting_peers_ = false;
  // The start and the end of the last series of such waits in quick succession.
  Instant shortage_start_time_{};
  std::optional<Instant> shortage_end_time_;
  // How often a refill has found free blocks that an idle pool has no record for.
  uint64_t pool_limit_count_ = 0;
  // The error that ended the last failed refill, and the number of such failures.
  Error refill_error_;
  uint64_t refill_failure_count_ = 0;
  // No background refill starts before this time, after one has found nothing.
  Instant next_search_time_{};
  // The target for unreserved blocks is the smaller of these two. The first doubles when a request
  // has to wait and halves after a heartbeat of low use; the second follows the free space.
  uint64_t demand_size_;
  uint64_t share_size_ = 0;
  // The blocks taken since the last heartbeat, and the consecutive heartbeats without any.
  uint64_t recent_block_count_ = 0;
  int idle_heartbeat_count_ = 0;
  // Taken blocks, so the size of the pool bounds their number.
  std::vector<BlockRun> undrained_runs_;
  bool is_drain_supported_ = true;
};

}  // namespace diskbound
