// Keeps the kernel from deciding a rename by two lookups between which a peer has changed a name.
#pragma once

#include "frontend/fuse/request.h"

namespace diskbound {

// For a lookup in `parent` that has found `attributes`. `previous` is the result of
// LookupHistory::StartLookup. Returns a node id that the reply must not have, or 0. Fails with
// ESTALE, at which the kernel repeats both lookups, if it would otherwise compare an outdated type.
Task<Result<uint64_t>> CheckRenameLookup(Request& request, LookupHistory::Lookup previous,
                                         fuse_ino_t parent, const Attributes& attributes);

}  // namespace diskbound
