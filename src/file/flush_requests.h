// The FlushRequests record of a slot, in which peers ask a node to release write locks.
#pragma once

#include "format/inode_records.h"
#include "runtime/bounded_cache.h"
#include "session/session.h"

namespace diskbound {

class FlushRequester {
 public:
  // Adds `id` to the record of `holder`. A request can be dropped: by a full or damaged record, or
  // by a concurrent change. The caller therefore repeats it for as long as it waits. Fails with
  // kRevoked once `session` has ended, and with kUnavailable if the call holds a directory lock and
  // `holder` has stopped serving its record.
  Task<Status> RequestFlush(Session& session, Incarnation holder, InodeId id);

 private:
  // A record with requests that its owner has not served since `start_time`.
  struct Backlog {
    BareRecord<FlushRequests> record;
    Instant start_time{};
    Instant read_time{};
  };

  // Returns for how long `holder` has left the requests in `record` unserved.
  Duration RecordBacklog(const Volume& volume, Incarnation holder,
                         const BareRecord<FlushRequests>& record);

  static constexpr size_t kMinBacklogCount = 256;
  BoundedCache<Incarnation, Backlog> backlogs_{kMinBacklogCount};
};

// Calls `serve` with each inode block in this node's record, and then empties the record.
Task<Status> ServeFlushRequests(Session& session, absl::FunctionRef<void(uint64_t)> serve);

}  // namespace diskbound
