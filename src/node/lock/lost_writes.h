// Records the loss of a file's writes, and reports it to the first fsync, rename or link on any
// node.
#pragma once

#include "base/bounded_cache.h"
#include "node/file/open_files.h"

namespace diskbound {

// For peers, the evidence is in the inode: a write lock whose holder's journal is closed, or
// `has_lost_writes`, which the node that replaces such a lock sets. A truncation to size 0 removes
// both. The writer also fails its handles, and knows which of its void locks hide no loss.
class LostWrites {
 public:
  explicit LostWrites(const OpenFiles& files) : files_(files) {}

  // Records that the writes in `buffer` are lost because their commit failed with `error`.
  void RecordFailedCommit(File& file, WriteBuffer& buffer, const Error& error);
  // Records that the lock of `buffer` has ended with its incarnation, which loses any writes.
  void RecordRevokedLock(File& file, WriteBuffer& buffer);
  // Records that fsync has reported the loss through a failed handle of `file`.
  void RecordReport(const File& file);
  // Records a truncation to size 0, after which no earlier loss affects the contents.
  void ClearLoss(InodeId id) { incomplete_files_.Erase(id); }

  // Fails with kDataLoss for a file that has lost writes or has a failed handle: programs ignore
  // errors from close(), and must not publish what is left of it.
  [[nodiscard]] Status CheckPublishable(InodeId id);
  // Releases the write lock in `inode` if its holder's journal is closed, and then updates
  // `inode.has_lost_writes`. Returns whether a live peer holds the lock.
  Task<Result<bool>> ReleaseVoidLock(Session& session, InodeId id, Inode& inode);
  // Fails with kDataLoss if this call is the one that removes the evidence from the device. `inode`
  // is the result of WriteLocks::Synchronize.
  Task<Status> ReportLoss(Session& session, InodeId id, Inode inode);

 private:
  void RecordLoss(File& file, Incarnation writer, int error_code);
  [[nodiscard]] bool IsCleanLock(InodeId id, Incarnation writer);

  const OpenFiles& files_;
  // The files that have lost writes, and the void locks that hide no unreported loss. Both hold the
  // writer's incarnation. Without an entry, the inode decides, and it errs towards reporting a
  // loss.
  BoundedCache<InodeId, Incarnation> incomplete_files_{kLossHistorySize};
  BoundedCache<InodeId, Incarnation> clean_locks_{kLossHistorySize};
};

}  // namespace diskbound
