// Moves written, uncommitted data out of damaged pool records.
#pragma once

#include "node/file/data_reader.h"
#include "node/session/session.h"

namespace diskbound {

// A commit cannot consume more runs of damaged pool records than the allocation log has room for.
// Copies each of the taken `extents` that lies in such a record to other blocks, replaces it in
// `extents`, and puts its blocks back. An extent that cannot be copied stays. Returns whether any
// has moved.
Task<bool> RelocateExtents(Session& session, DataReader& reader, ExtentList& extents);

}  // namespace diskbound
