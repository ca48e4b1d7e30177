// The cut: every commit of an epoch precedes every commit of the next one.
// docs/internals/snapshots.md has the protocol.
#pragma once

#include "format/reserved_records.h"
#include "node/transaction/own_intents.h"

namespace diskbound {

class EpochGate {
 public:
  struct Callbacks {
    // Returns the incarnations that can still commit. Fails if one may be missing.
    std::function<Task<Result<std::vector<Incarnation>>>()> read_members;
    // Called after the cut that begins `epoch` has ended, and before any attempt of that epoch.
    std::function<Task<Status>(uint32_t epoch)> enter_epoch;
  };

  EpochGate(WriteChannel& channel, JournalWriter& journal, OwnIntents& intents, ClaimTable& claims)
      : channel_(channel),
        journal_(journal),
        intents_(intents),
        claims_(claims),
        entry_ended_(channel.GetVolume().GetRuntime()) {}

  // Call after acquiring a slot. Without callbacks the gate is open, and no transaction may change
  // a record that a snapshot can contain.
  void SetCallbacks(std::optional<Callbacks> callbacks) { callbacks_ = std::move(callbacks); }

  // Whether an attempt that begins now may commit changes.
  [[nodiscard]] bool IsOpen() const { return !callbacks_ || entered_epoch_ == GetEpoch(); }
  // The latest epoch that this node knows to have begun. Its cut may not have ended.
  [[nodiscard]] uint32_t GetEpoch() const { return journal_.GetEpoch(); }
  Task<Status> WaitUntilOpen();
  // Calls ReadRecord in the background while commits follow each other closely. A peer's
  // compare-and-write on a busy journal miscompares, so its owner has to notice the cut.
  void PollIfDue();

  // Ends `epoch`, in which a transaction has committed, or waits for the peer that is ending it.
  // First lets the transactions commit that earlier cuts have starved, so they share this one.
  // After a success, every commit of `epoch` has preceded every commit of a later one. Fails with
  // EAGAIN if that is unknown because a cut was cancelled; a snapshot of `epoch` is then invalid.
  // If damage has cancelled the cut, that is the error instead.
  Task<Status> EndEpoch(uint32_t epoch);

  // Whether the attempts of this epoch must allow for removed trees.
  [[nodiscard]] bool HasTreeRemovals() const { return has_tree_removals_; }
  // Like HasTreeRemovals, for a node that may not have noticed the latest cut.
  Task<bool> ReadHasTreeRemovals() {
    std::ignore = co_await ReadRecord();
    co_return has_tree_removals_;
  }
  // After a success, every attempt that commits has found HasTreeRemovals true.
  Task<Status> EnableTreeRemovals();

  // Sets EpochRecord::last_unlisted_epoch to at least `epoch`.
  Task<Status> RecordUnlistedChange(uint32_t epoch);

  // Reads the epoch record, or its backup if that is damaged, and advances GetEpoch.
  Task<Result<EpochRecord>> ReadRecord();

  // Returns whether it has changed its argument.
  using RecordEdit = absl::FunctionRef<bool(EpochRecord&)>;
  // Changes the epoch record, and returns its value afterwards. Other classes change only its
  // hints.
  Task<Result<EpochRecord>> EditRecord(RecordEdit edit);

 private:
  // Copies `record`, which has been the epoch record's value, unless the backup is as recent.
  Task<Status> AdvanceBackup(EpochRecord record);
  void ApplyRecord(const EpochRecord& record);
  Task<> Poll();
  // Returns once no transaction has claimed the cut after `epoch`, that cut has begun, or
  // Timing::max_peer_priority_time has passed.
  Task<> YieldToCutClaims(uint32_t epoch);
  Task<Status> EnterEpoch();
  Task<> EnterEpochInBackground();
  // Ends the cut that `record` has begun, or cancels it if `seal_status`, the result of
  // SealJournals, is an error. After a success, commits of its epoch may follow.
  Task<Status> FinishCut(EpochRecord record, Status seal_status);
  Task<Status> SealJournals(EpochRecord record);
  Task<Status> SealJournal(Incarnation incarnation, uint32_t epoch);

  WriteChannel& channel_;
  JournalWriter& journal_;
  OwnIntents& intents_;
  ClaimTable& claims_;
  std::optional<Callbacks> callbacks_;
  std::optional<uint32_t> entered_epoch_;
  WaitQueue entry_ended_;
  bool is_entering_ = false;
  bool has_tree_removals_ = false;
  Status entry_status_;
  uint64_t polled_batch_count_ = 0;
  Instant poll_time_{};
  // The backup has at least this EpochRecord::last_unlisted_epoch.
  uint32_t unlisted_epoch_ = 0;
};

}  // namespace diskbound
