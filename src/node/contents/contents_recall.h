// Finding and recalling the peers that hold a contents key.
#pragma once

#include "node/session/session.h"

namespace diskbound {

// Returns once no peer uses a contents key of `directory` that it had stored before the call.
Task<Status> RecallContents(Session& session, InodeId directory);

// A commit check. Fails with kUnavailable, and adds to `recalls`, if a peer may use such a key.
Task<Status> CheckNoContentsHolders(Session& session, InodeId directory, PendingRecalls& recalls);

}  // namespace diskbound
