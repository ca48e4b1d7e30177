// A directory's state record, and the times in it.
//
// The times work like Linux's multigrain timestamps: a reader sets `is_observed`, and only a change
// that finds them observed or old advances them. Of concurrent changes, one does so for all.
#pragma once

#include "format/inode_records.h"
#include "node/directory/state_prefetcher.h"
#include "node/transaction/transaction_runner.h"

namespace diskbound {

// Whether a change at the wall time `now` must advance the times of `state`.
bool AreTimesDue(const DirectoryState& state, int64_t now);

// Returns a state that was read or written earlier. It may be out of date.
std::optional<DirectoryState> FindCachedState(RecordReader& reader, InodeId directory);

// Applies `edit` to the current state and writes the result, unless `edit` returns false. Returns
// the state afterwards.
Task<Result<DirectoryState>> EditDirectoryState(TransactionRunner& runner, InodeId directory,
                                                absl::FunctionRef<bool(DirectoryState&)> edit);

// Returns times that the next change will not repeat.
Task<Result<DirectoryState>> ObserveDirectory(TransactionRunner& runner, InodeId directory);

// Makes `transaction` advance observed or old times, atomically with its other changes. It reads
// them once its intents are on the device, so a listing after any observation that it misses waits
// for the change. If `prefetch`, which may be null, says to advance them, that read is omitted.
void ScheduleTimeUpdate(TransactionRunner& runner, Transaction& transaction, InodeId directory,
                        StatePrefetcher::PrefetchPointer prefetch);

// A directory reports the later of the change times of its inode and its DirectoryState. This reads
// the latter beside the intents of a change of the inode, and repeats that if its time is too
// early.
class DirectoryTimes {
 public:
  explicit DirectoryTimes(RecordReader& reader) : reader_(reader) {}

  // If `inode`, the changed value of `id`, is a directory's, advances its time past the other, or
  // sets the other back if that is over a minute ahead.
  Task<Status> AdvancePastState(Transaction& transaction, InodeId id, Inode& inode);

 private:
  Task<Status> CheckPastState(InodeId id, int64_t inode_time);

  RecordReader& reader_;
  std::map<InodeId, int64_t> change_times_;
};

// Replaces the step of ScheduleTimeUpdate by an ordinary change of the state `version`.
void AdvanceTimesEarly(TransactionRunner& runner, Transaction& transaction,
                       RecordVersionPointer version);

}  // namespace diskbound
