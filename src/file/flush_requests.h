// The FlushRequests record of a slot, in which peers ask a node to release write locks.
#pragma once

#include "format/inode_records.h"
#include "runtime/bounded_cache.h"
#include "session/session.h"

namespace diskbound {

class FlushRequester {
 public:
  // Adds `id` to the record of `inode.writer`. A request can be dropped: by a full or damaged
  // record, or by a concurrent change. The caller therefore repeats it for as long as it waits, and
  // passes that time as `wait_time`. Fails with kRevoked once `session` has ended, and with
  // kUnavailable if the call holds a directory lock and the holder has stopped committing.
  Task<Status> RequestFlush(Session& session, InodeId id, const Inode& inode, Duration wait_time);

 private:
  // The oldest request of this node that its holder is not known to have served.
  struct OpenRequest {
    InodeId id;
    uint32_t lock_epoch = 0;
    // Excludes outages of the device.
    Instant start_time{};
  };

  // Whether the holder of `inode` has left a request, for this file or another, unserved for the
  // response timeout. The inode is the evidence, since a holder that empties its record may still
  // be unable to commit.
  Task<bool> IsHolderStalled(Session& session, InodeId id, const Inode& inode);

  static constexpr size_t kMinOpenRequestCount = 256;
  BoundedCache<Incarnation, OpenRequest> open_requests_{kMinOpenRequestCount};
};

// Calls `serve` with each inode block in this node's record, and then empties the record.
Task<Status> ServeFlushRequests(Session& session, absl::FunctionRef<void(uint64_t)> serve);

}  // namespace diskbound
