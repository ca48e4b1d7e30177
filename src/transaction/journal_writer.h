// The owner's side of a journal: sequence numbers and group commit.
#pragma once

#include <set>

#include "transaction/record_reader.h"
#include "volume/write_channel.h"

namespace diskbound {

// What a commit changes in the journal besides the outcome. The caller makes sure that the ledger
// has room.
struct LedgerChange {
  Usage usage;
  std::vector<BlockRun> consumed_runs;
  std::vector<InodeBlock> orphans;
  // Entries of the ledger that the transaction moves into the slot's area.
  std::vector<BlockRun> folded_runs;
  std::vector<InodeBlock> folded_orphans;
};

class JournalWriter {
 public:
  // A transaction's entry in the list of uncommitted transactions.
  struct Ticket {
    uint64_t sequence = 0;
    bool is_urgent = false;
    Semaphore::Permit permit;
  };

  // `journal` is the incarnation's journal as it is on the device.
  JournalWriter(WriteChannel& channel, RecordReader& reader, Incarnation incarnation,
                BareRecord<Journal> journal);

  [[nodiscard]] Incarnation GetIncarnation() const { return incarnation_; }
  // The last image that is known to have been on the device.
  [[nodiscard]] const Journal& GetJournal() const { return journal_.value; }

  // Each ticket ends with a successful Commit or with Forget, unless the channel is revoked. For
  // `is_urgent`, see Transaction::SetUrgent.
  Task<Ticket> Begin(bool is_urgent);
  // Returns false if a peer has aborted the transaction. Errors are those of WriteChannel::Swap.
  Task<Result<bool>> Commit(const Ticket& ticket, const LedgerChange& change);
  // Requires that no intent of the transaction is on the device or can still land.
  void Forget(Ticket ticket);

 private:
  struct Request {
    uint64_t sequence;
    bool is_urgent;
    const LedgerChange& change;
    Event done;
    Result<bool> result;
  };

  Task<> RunCommitLoop();
  // The length of the current series of urgent transactions that began while another transaction
  // was under way. A gap of 32 round trips ends a series.
  [[nodiscard]] uint64_t GetRecentOverlapCount() const;
  // How long the queued requests should wait for another one. May be zero.
  [[nodiscard]] Duration GetBatchDelay() const;
  // Returns false if a peer changed the journal first.
  Task<Result<bool>> WriteBatch(const std::vector<Request*>& batch);
  [[nodiscard]] Journal BuildJournal(const std::vector<Request*>& batch) const;
  void ApplyChange(const LedgerChange& change, Journal& journal) const;

  WriteChannel& channel_;
  RecordReader& reader_;
  const Incarnation incarnation_;
  BareRecord<Journal> journal_;
  Semaphore tickets_;
  WaitQueue request_added_;
  uint64_t last_sequence_ = 0;
  uint64_t forgotten_sequence_ = 0;
  std::set<uint64_t> uncommitted_;
  // The urgent transactions that have neither asked to commit nor been forgotten.
  std::set<uint64_t> preparing_urgent_;
  uint64_t overlap_count_ = 0;
  Instant overlap_time_{};
  std::vector<Request*> requests_;
  bool is_committing_ = false;
};

// Adds `run` to `runs`, as an extension of an element where that stays within one group.
void AppendRun(const Superblock& superblock, BlockRun run, std::vector<BlockRun>& runs);

// Closes the journal of `incarnation`, if it is open, and returns its final contents.
Task<Result<Journal>> CloseJournal(WriteChannel& channel, RecordReader& reader,
                                   Incarnation incarnation);

}  // namespace diskbound
