// Runs a program without the thread that RunCommand starts.
#pragma once

#include "testing/local_cluster/process.h"

namespace diskbound {

// Runs `command` with sh, without a timeout. Its standard error is that of the test. Fails the test
// if a signal ends it.
CommandOutput RunShellCommand(const std::string& command);

}  // namespace diskbound
