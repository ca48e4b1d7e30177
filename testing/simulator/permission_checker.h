// Checks results against the permission bits, owners and sticky bits of a history.
#pragma once

#include "testing/simulator/commit_timeline.h"

namespace diskbound {

// Whether `operation` failed with an error that CheckPermissions accounts for.
bool IsPermissionError(const Operation& operation);

// An operation that succeeded or committed must have had each permission that it needs at some tick
// before its commit or return, and one that was denied must have lacked one. So a chmod or chown
// binds every operation that starts after it. Only a caller who may search a directory may learn
// that it has or lacks a name.
Status CheckPermissions(const CommitTimeline& timeline, const Operation& operation);

}  // namespace diskbound
