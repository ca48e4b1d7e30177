// Attributes a change of the namespace on the LUN to the operation that made it.
#pragma once

#include "testing/simulator/history.h"
#include "testing/simulator/volume_view.h"

namespace diskbound {

// `before` and `after` show the volume around a journal write of the operation's process.

// Returns the new values if the write changes what `operation` would change.
std::optional<CommittedValues> DetectChange(const Operation& operation, const VolumeView& before,
                                            const VolumeView& after);
// Like DetectChange, for the transactions that placed their intents during `operation`.
std::optional<CommittedValues> DetectCommit(const Operation& operation, const VolumeView& after);

// Whether both name the same directory entry.
bool HasCommonEntry(const Operation& first, const Operation& second);

// Whether both may change the same entry, or the same field of an inode. DetectCommit() cannot tell
// such operations apart if one process runs them at once.
bool MayChangeSameValue(const Operation& first, const Operation& second);

}  // namespace diskbound
