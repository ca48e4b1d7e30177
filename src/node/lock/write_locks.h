// Inode write locks: taking them, committing under them, and handing them to peers.
#pragma once

#include "node/file/open_files.h"
#include "node/lock/flush_requests.h"

namespace diskbound {

// A node with unpublished writes holds the lock in the inode. A peer that needs the contents names
// the inode in the holder's FlushRequests record and polls; the holder commits and releases. A lock
// whose holder's journal is closed is void.
class WriteLocks {
 public:
  WriteLocks(Runtime& runtime, DataReader& reader, OpenFiles& files)
      : runtime_(runtime), reader_(reader), files_(files) {}

  // Returns a committed inode that includes every write that a peer completed before the call.
  Task<Result<Inode>> ReadFlushedInode(Session& session, InodeId id,
                                       InodeLock inode_lock = InodeLock::kNotHeld);
  // Makes every write that any node completed before the call durable, and returns the inode.
  Task<Result<Inode>> Synchronize(Session& session, InodeId id, bool releases_lock);
  // See FlushRequester::RecordLookup.
  void RecordLookup(const Volume& volume, InodeId id) { requester_.RecordLookup(volume, id); }

  // The next four calls require the file's mutex.

  // Sets `file->buffer`, unless it is set.
  Task<Status> Acquire(Session& session, const std::shared_ptr<File>& file);
  // Sets `file->buffer` for a lock that a transaction of the caller has taken.
  void Adopt(Session& session, const std::shared_ptr<File>& file, Inode inode);
  // Publishes `file.buffer`. A failure other than kUnavailable loses the writes and fails the
  // handles.
  Task<Status> Commit(File& file, bool releases_lock);
  // Publishes the writes, and then calls `publish` to make one more change with `options`.
  Task<Status> CommitThen(File& file, const CommitOptions& options,
                          absl::FunctionRef<Task<Status>(WriteBuffer&)> publish);

  // Starts to commit every buffer, keeping the locks.
  void StartCommits();
  // Commits every buffer and releases its lock.
  Task<Status> ReleaseAll();
  // Drops every buffer after its session has been revoked.
  void DiscardAll();

 private:
  struct Lock {
    std::shared_ptr<File> file;
    Instant start_time{};
    bool is_committing = false;
    // After a failure, no background commit starts before this time.
    Instant retry_time{};
  };

  [[nodiscard]] bool IsContended() const { return runtime_.Now() < contention_end_; }
  // Reads the inode into `inode` and locks it. Fails with kLockHeld if a live peer holds the lock.
  Task<Status> TryLock(Session& session, Transaction& transaction, InodeId id, Inode& inode);
  // Runs while this node holds a lock. Releases the locks that are old, unused or requested.
  Task<> RunPoller(Session& session);
  // A request names only the block of an inode, so this releases the lock of any generation.
  void StartRelease(BlockNumber inode_block);
  void StartCommit(Lock& lock, bool releases_lock);
  Task<Status> CommitIfLocked(std::shared_ptr<File> file, bool releases_lock);
  Task<> CommitInBackground(std::shared_ptr<File> file, bool releases_lock);
  // Forgets the lock of `file`, unless DiscardAll has already removed `buffer`.
  void DropBuffer(File& file, const WriteBuffer* buffer);

  Runtime& runtime_;
  DataReader& reader_;
  OpenFiles& files_;
  FlushRequester requester_;
  size_t node_chunk_count_ = 0;
  std::map<InodeId, Lock> locks_;
  const Session* polling_session_ = nullptr;
  // A peer has asked for a lock recently, and requests are polled more often until this time.
  Instant contention_end_{};
};

}  // namespace diskbound
