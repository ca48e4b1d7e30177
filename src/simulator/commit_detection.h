// Attributes a change of the namespace on the LUN to the operation that made it.
#pragma once

#include "simulator/history.h"
#include "simulator/volume_view.h"

namespace diskbound {

// Returns the new values if the command `command_id` commits `operation`. The command is a journal
// write of the operation's process, and `before` and `after` show the volume around it.
std::optional<CommittedValues> DetectCommit(const Operation& operation, uint64_t command_id,
                                            const VolumeView& before, const VolumeView& after);

// Whether both may change the same entry, or the same field of an inode. DetectCommit() cannot tell
// such operations apart if one process runs them at once.
bool MayChangeSameValue(const Operation& first, const Operation& second);

}  // namespace diskbound
