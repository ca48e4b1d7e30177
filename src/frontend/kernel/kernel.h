// The calls through which a node changes and observes its kernel's cache of regular files.
#pragma once

#include <sys/types.h>

#include "base/runtime.h"
#include "node/api/types.h"

namespace diskbound {

// One inode of the kernel, with its own size, pages and inode lock. A file can have several.
struct KernelInode {
  auto operator<=>(const KernelInode&) const = default;

  InodeId id;
  // A small positive number, which is reused after the kernel has forgotten the inode.
  uint64_t node_id = 0;
};

// The offsets from `begin` to before `end`. The default is a whole file.
struct ByteRange {
  [[nodiscard]] bool Overlaps(ByteRange other) const {
    return begin < other.end && other.begin < end;
  }

  uint64_t begin = 0;
  uint64_t end = uint64_t{1} << 62;
};

// A size at which the kernel reports no end of file without a request.
inline constexpr uint64_t kExpiredSize = uint64_t{1} << 56;
// Likewise, the lowest size of suspended_size.h. Programs lock no offset near it or just above.
inline constexpr uint64_t kMinSuspendedSize = uint64_t{0x51} << 56;

enum class ThreadState : uint8_t {
  kRunnable,
  // In an uninterruptible wait, as for a page lock or an inode lock.
  kBlocked,
  // In any other wait, ended or unknown.
  kOther,
};

// The error of a call for an inode that the kernel may have, but that the node cannot open. A node
// without root can open only a file of which some process has a descriptor.
inline constexpr int kUnreachableErrno = ENXIO;

// Each Task runs on a thread of its own, which can block for as long as a request is unanswered.
// `thread_id` names that thread from its start to its end, and is 0 otherwise. A call fails with
// ENOENT if the kernel does not have `inode`, and with ENOTCONN once the mount has ended.
class Kernel {
 public:
  virtual ~Kernel() = default;

  // Locks each page that overlaps `range` in turn, writes it back if it is dirty, and removes it.
  virtual Task<Status> InvalidatePages(KernelInode inode, ByteRange range, pid_t& thread_id) = 0;
  // After a failure of InvalidatePages, waits until the end of the mount has removed the pages.
  virtual Task<> WaitForFinalInvalidation() { co_return; }
  // Starts the writeback of each dirty page, and removes none. Needs no inode lock.
  virtual Task<Status> WriteDirtyPages(KernelInode inode, pid_t& thread_id) = 0;
  // Raises the size to at least `size`, which is positive, and then waits for its last page's lock.
  virtual Task<Status> RaiseSize(KernelInode inode, uint64_t size, pid_t& thread_id) = 0;
  // Makes the kernel discard the replies to running attribute requests. If its size exceeds `size`,
  // it then sends an attribute request for KernelCache::GetShrinkReply. Unless it discards that
  // reply too, it adopts the size, and only then locks and truncates the pages beyond it.
  virtual Task<Status> LowerSize(KernelInode inode, uint64_t size, pid_t& thread_id) = 0;
  // Acquires and releases the inode lock, which write(2) holds across all its requests.
  virtual Task<Status> PassInodeLock(KernelInode inode, pid_t& thread_id) = 0;
  // Holds the inode lock during an attribute change, which KernelCache delays and then refuses.
  virtual Task<Status> HoldInodeLock(KernelInode inode, pid_t& thread_id) = 0;
  // Waits for no page and no inode lock.
  virtual Task<Result<uint64_t>> ReadSize(KernelInode inode) = 0;
  // Returns the kernel's link count. If that is under 2, first requests the attributes.
  virtual Task<Result<uint64_t>> RefreshLinkCount(KernelInode inode) = 0;

  // Also brings the `thread_id` of every call up to date, as of an instant after the state's.
  virtual ThreadState GetThreadState(pid_t thread_id) = 0;
  // Returns 0 for an unknown thread.
  virtual Duration GetThreadCpuTime(pid_t thread_id) = 0;
  // Whether the kernel has sent a request that the node has not received.
  virtual bool HasQueuedRequest() = 0;
  // Increases only when the node has received all requests that the kernel has queued.
  [[nodiscard]] virtual uint64_t GetEmptyQueueCount() const { return 0; }
  // Whether so many requests are unanswered that the kernel may withhold asynchronous ones, which
  // HasQueuedRequest does not show.
  [[nodiscard]] virtual bool MayWithholdRequests() const = 0;
  [[nodiscard]] virtual uint64_t GetPageSize() const = 0;
  // Makes later lookups of the file return another kernel inode.
  virtual void RetireInode(KernelInode inode) = 0;
};

}  // namespace diskbound
