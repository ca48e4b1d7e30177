// Shares the reads of this node's journal between concurrent calls.
#pragma once

#include <set>

#include "node/paths/entry_timeouts.h"
#include "node/session/session.h"

namespace diskbound {

class JournalConfirmer {
 public:
  JournalConfirmer(Runtime& runtime, const EntryTimeouts& timeouts)
      : runtime_(runtime), timeouts_(timeouts), read_finished_(runtime) {}

  // As Session::ConfirmJournal, but a read lease suffices.
  Task<Status> ConfirmJournal(Session& session);

  // When the last successful confirmation started, by Runtime::Now and by EntryTimeouts::GetTime.
  [[nodiscard]] Instant GetConfirmedTime() const { return confirmed_.time; }
  [[nodiscard]] Instant GetConfirmedEntryTime() const { return confirmed_.entry_time; }

 private:
  struct Confirmation {
    uint64_t number = 0;
    Instant time = Instant::min();
    Instant entry_time = Instant::min();
  };

  Runtime& runtime_;
  const EntryTimeouts& timeouts_;
  WaitQueue read_finished_;
  uint64_t started_count_ = 0;
  std::set<uint64_t> running_numbers_;
  // Before this time, no read starts beside a running one.
  Instant next_start_time_{};
  Confirmation confirmed_;
};

}  // namespace diskbound
