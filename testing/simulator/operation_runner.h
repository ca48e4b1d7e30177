// Turns an Operation into a call of the Filesystem.
#pragma once

#include "node/api/filesystem.h"
#include "testing/simulator/history.h"

namespace diskbound {

// Runs `operation` as its `caller` and stores its results, except the returned error.
Task<Status> RunOperation(Filesystem& filesystem, Operation& operation);

}  // namespace diskbound
