// The FlushRequests record of a slot, in which peers ask a node to release write locks.
#pragma once

#include "base/bounded_cache.h"
#include "base/limits.h"
#include "format/inode_records.h"
#include "node/session/session.h"

namespace diskbound {

// The longest interval at which a node polls an inode whose write lock a peer holds, in multiples
// of the device's latency.
inline constexpr int kWaiterPollFactor = 8;

// Whether the kernel holds the file's inode lock during a call. It does not for read and stat.
enum class InodeLock : uint8_t { kNotHeld, kHeld };

// What an attempt to add a flush request found.
struct FlushRequestResult {
  // The holder's record before the attempt, if it was readable.
  std::optional<FlushRequests> previous_requests;
  // Whether the record lists the inode after the attempt.
  bool is_listed = false;
};

class FlushRequester {
 public:
  // Records that a lookup has returned `id`. A rename, link or unlink may follow, which waits for
  // the kernel's inode lock while it holds a directory lock.
  void RecordLookup(const Volume& volume, InodeId id);

  // Adds `id` to the record of `inode.writer`. A request can be dropped: by a full or damaged
  // record, or by a concurrent change. The caller therefore repeats it for as long as it waits, and
  // passes that time as `wait_time`. Fails with kRevoked once `session` has ended, and with
  // kUnavailable if the holder has stopped committing and the call may be blocking a directory: it
  // holds a directory lock, or it holds the inode lock and `id` has been looked up since then.
  Task<Status> RequestFlush(Session& session, InodeId id, const Inode& inode, Duration wait_time,
                            InodeLock inode_lock);

 private:
  // The oldest request of this node that its holder is not known to have served.
  struct OpenRequest {
    InodeId id;
    uint32_t lock_epoch = 0;
    // Excludes outages of the device.
    Instant start_time{};
    // Whether the holder's record has listed `id` since `start_time`.
    bool was_listed = false;
  };

  // Returns since when the holder of `inode` has left a request, for this file or another,
  // without a commit or an acknowledgement.
  Task<Instant> GetOldestRequestTime(Session& session, InodeId id, const Inode& inode,
                                     const FlushRequestResult& result);

  BoundedCache<InodeId, Instant> lookup_times_{kLookupTimeCacheSize};
  BoundedCache<Incarnation, OpenRequest> open_requests_{kFlushRequestCacheSize};
};

// Calls `serve` with each inode block in this node's record, and removes those for which it returns
// true. A removal acknowledges the request: it tells the requester that the commit is advancing.
Task<Status> ServeFlushRequests(Session& session, absl::FunctionRef<bool(BlockNumber)> serve);

}  // namespace diskbound
