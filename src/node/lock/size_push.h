// Gives a file's committed size to the kernels of the peers that have it open.
#pragma once

#include "node/file/open_files.h"

namespace diskbound {

enum class SizeRecall : uint8_t {
  kOrdinary,
  // These two include the holders of the follower key, whose FIONREAD would otherwise lag.
  kDurable,
  kBeforeShrink,
  // Includes this node, so that the next commit can record that no push is due.
  kBeforeOverwrite,
};

// Returns once those kernels have every size that this node committed before the call. Sends no
// command if they already do. The caller must not hold the file's mutex.
Task<Status> PushSize(Session& session, std::shared_ptr<File> file,
                      SizeRecall recall = SizeRecall::kDurable);

// Like PushSize, but unconditional. It precedes a change of the size, so that a stalled peer causes
// a timeout while the call has no effect yet.
Task<Status> RecallSizeKey(Session& session, File& file, SizeRecall recall = SizeRecall::kOrdinary);

// Requires the file's mutex and write lock. A peer that opens the file later waits for the next
// Inode::lock_epoch, so the result holds until the next commit. It can be true without a holder.
Task<Result<bool>> IsSizeCachedByPeer(File& file);
// Sets that result, from a read of the key's row that has followed the intent of the last commit.
void RecordSizeHolders(File& file, bool has_holders);

// Requires the write lock. Returns whether a peer's kernel may lack the committed size, because the
// push by this node or by an earlier holder of the lock has not ended.
bool MayHaveUnpushedSize(File& file);

// Makes the next PushSize also cover a size that an earlier holder of the lock has committed.
void IncludeInheritedSize(File& file);

// Like PushSize, but also covers the size of `inode`, even if a peer has committed that.
Task<Status> PushSyncedSize(Session& session, std::shared_ptr<File> file, const Inode& inode);

// Calls PushSize in the background, a heartbeat interval later.
void ScheduleSizePush(Session& session, const std::shared_ptr<File>& file);

}  // namespace diskbound
