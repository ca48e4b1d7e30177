// The commands that compare, send and receive snapshots.
#pragma once

#include "cli/command.h"

namespace diskbound {

// Adds `diff` to the command `snapshot`.
void DefineSnapshotDiff(CLI::App& parent);

}  // namespace diskbound
