// A directory's state record, and the times in it.
//
// No change to a directory conflicts on its state record. The times work like Linux's multigrain
// timestamps: a reader sets `is_observed`, and only a change that finds them observed or old
// advances them.
#pragma once

#include "format/inode_records.h"
#include "node/session/session.h"

namespace diskbound {

// Applies `edit` to the current state and writes the result, unless `edit` returns false. Returns
// the state afterwards. An edit of the times must pass `guarded_session`.
Task<Result<DirectoryState>> EditDirectoryState(TransactionRunner& runner, InodeId directory,
                                                absl::FunctionRef<bool(DirectoryState&)> edit,
                                                Session* guarded_session = nullptr);

// Returns times that the next change will not repeat.
Task<Result<DirectoryState>> ObserveDirectory(TransactionRunner& runner, InodeId directory);

// Makes `transaction` advance observed or old times. That happens once its intents are on the
// device, so a listing after any observation that it misses waits for the change. `places_intent`
// says that the transaction has a round trip before its commit, which a read of the times can
// share.
void ScheduleTimeUpdate(Session& session, Transaction& transaction, InodeId directory,
                        bool places_intent);

// A directory reports the later of the change times of its inode and its DirectoryState. This reads
// the latter beside the intents of a change of the inode, and repeats that if its time is too
// early.
class DirectoryTimes {
 public:
  explicit DirectoryTimes(RecordReader& reader) : reader_(reader) {}

  // If `inode`, the changed value of `id`, is a directory's, advances its time past the other.
  void AdvancePastState(Transaction& transaction, InodeId id, Inode& inode);

 private:
  Task<Status> CheckPastState(InodeId id, int64_t inode_time);

  RecordReader& reader_;
  std::map<InodeId, int64_t> change_times_;
};

}  // namespace diskbound
