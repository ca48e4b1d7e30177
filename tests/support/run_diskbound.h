// Runs the diskbound executable from tests.
#pragma once

#include <gmock/gmock.h>

#include "testing/local_cluster/process.h"

namespace diskbound {

// If the command cannot start or times out, fails the test and returns exit code -1.
CommandOutput RunDiskbound(std::vector<std::string> arguments);

// Matches a CommandOutput.
MATCHER_P(ExitsWith, exit_code, "") { return arg.exit_code == exit_code; }

// Matches a Result without an error.
MATCHER(Succeeds, "") {
  if (!arg) {
    *result_listener << "which failed with: " << arg.error().ToString();
  }
  return arg.has_value();
}

void PrintTo(const CommandOutput& output, std::ostream* stream);

}  // namespace diskbound
