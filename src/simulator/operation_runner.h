// Turns an Operation into a call of the Filesystem.
#pragma once

#include "filesystem/filesystem.h"
#include "simulator/history.h"

namespace diskbound {

// Runs `operation` as its `caller` and stores its results, except the returned error.
Task<Status> RunOperation(Filesystem& filesystem, Operation& operation);

}  // namespace diskbound
