// Turns an Operation into a call of the Filesystem.
#pragma once

#include "node/api/filesystem.h"
#include "testing/simulator/history.h"

namespace diskbound {

// Runs `operation` as its `caller` and stores its results, except the returned error.
Task<Status> RunOperation(Filesystem& filesystem, Operation& operation);

// Like RunOperation, for a kLookup that is part of `walk`.
Task<Status> RunWalkLookup(Filesystem& filesystem, Operation& operation, PathWalkPointer walk);

// Like RunOperation, but a wait for a peer defers the operation. It then fails with kDeferred at
// the end of that wait.
Task<Status> RunDeferrableOperation(Filesystem& filesystem, Operation& operation);

}  // namespace diskbound
