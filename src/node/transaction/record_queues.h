// The order of one incarnation's transactions on the records that several of them change.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "node/volume/write_channel.h"

namespace diskbound {

// If two attempts sent intents for one image, each could win one record, and neither would commit.
// So the second sends nothing, and waits in the record's queue. The wait is outside any attempt,
// and the oldest transaction is first in all of its queues, so the waits form no cycle. Queues
// affect only progress. See journal/bug-1905-own-transactions-abort-each-other.md.
class RecordQueues {
 public:
  // A record that an attempt changes.
  struct Replacement {
    SectorNumber sector;
    // Of the image that the attempt has read.
    Stamp stamp;
    // The cache has another image by now.
    bool is_superseded = false;
    // A miscompare repeats only this intent, and not the attempt.
    bool may_rebase = false;
  };
  using Replacements = absl::InlinedVector<Replacement, 4>;

  // One TransactionRunner::Run, which is in any number of queues.
  class Member {
   public:
    explicit Member(RecordQueues& owner);
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member();

    // Returns whether an attempt may send the intents for `replacements`. Joins the queue of each
    // record that prevents that, and leaves the queues of records that it no longer changes.
    bool RequestTurn(const Replacements& replacements);
    // Makes younger transactions on `sector` wait for this one, which is not stalled.
    void HoldTurn(SectorNumber sector);
    // Enclose the commit or rollback of an attempt for which RequestTurn has returned true.
    void BeginCommit(Replacements replacements);
    void EndCommit();
    // Whether it is first in its queues, and none of their records has a running commit.
    [[nodiscard]] bool HasTurn() const;
    // Waits for that. Returns false, without any queue, after a stall or a revocation.
    Task<bool> WaitForTurn();
    void LeaveQueues();
    // Whether the queue of `sector` has another member.
    [[nodiscard]] bool HasSuccessor(SectorNumber sector) const;

   private:
    friend class RecordQueues;

    [[nodiscard]] bool IsQueuedFor(SectorNumber sector) const;
    [[nodiscard]] bool MustWaitFor(const Replacement& replacement) const;
    void JoinQueue(SectorNumber sector);
    void LeaveQueue(SectorNumber sector);

    RecordQueues& owner_;
    // Increases with the start of the transaction.
    const uint64_t ticket_;
    std::vector<SectorNumber> sectors_;
    Replacements committing_replacements_;
    WaitQueue changed_;
    bool is_waiting_ = false;
  };

  explicit RecordQueues(WriteChannel& channel) : channel_(channel) {}

 private:
  struct Queue {
    // The images that running commits replace.
    absl::InlinedVector<Stamp, 1> replaced_stamps;
    // By ticket.
    std::map<uint64_t, Member*> members;
    Instant progress_time{};
  };

  // Wakes the first member of the queue of `sector`, or erases that queue if it is unused.
  void AdvanceQueue(SectorNumber sector);
  [[nodiscard]] bool IsStalled(const Queue& queue) const;
  // Empties stalled queues for as long as a member waits. The body of a queue's first member may
  // be waiting for a later one, such as a refill of the pool.
  Task<> RunStallMonitor();

  WriteChannel& channel_;
  absl::flat_hash_map<SectorNumber, Queue> queues_;
  uint64_t last_ticket_ = 0;
  size_t waiter_count_ = 0;
  bool is_monitoring_ = false;
};

}  // namespace diskbound
