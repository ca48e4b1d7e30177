// The FlushRequests record of a slot, in which peers ask a node to release write locks.
#pragma once

#include "format/inode_records.h"
#include "session/session.h"

namespace diskbound {

// Adds `id` to the record of `holder`. A request can be dropped: by a full or damaged record, or by
// a concurrent change. The caller therefore repeats it for as long as it waits. Fails with kRevoked
// once `session` has ended.
Task<Status> RequestFlush(Session& session, Incarnation holder, InodeId id);

// Calls `serve` with each inode block in this node's record, and then empties the record.
Task<Status> ServeFlushRequests(Session& session, absl::FunctionRef<void(uint64_t)> serve);

}  // namespace diskbound
