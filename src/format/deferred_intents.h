// Deferred intents: the intents of a later fsync and rename, which a create stores inside the
// bodies of its inode and its leaf bucket. docs/internals/deferred-intents.md has the protocol.
#pragma once

#include <absl/functional/function_ref.h>

#include "format/inode_records.h"
#include "format/node_records.h"

namespace diskbound {

// The sector of an inode's block that holds its body once its deferred intent has committed.
inline constexpr size_t kDeferredBodyIndex = 1;

// Returns the deferred intents in `body`, which may be of any type.
std::vector<Stamp> ListDeferredIntents(const Bytes& body);

// Whether the outcome of the deferred intent in `entry` decides what `name` refers to.
bool CoversName(const DirectoryEntry& entry, std::string_view name);

// Returns the leaf bucket `body` with its committed intents applied and its aborted ones removed.
// The result is empty if `body` is invalid.
Bytes ResolveEntryIntents(const Bytes& body, absl::FunctionRef<Outcome(Stamp)> get_outcome);

// Release 0.2.0 stores a change time in the future at the first fsync, and then renames the file
// without writing its inode.
bool MayHaveUnrecordedRename(const Inode& inode);

// Returns the value of the inode `body` after the abort of its deferred intent.
Bytes AbortInodeIntent(const Bytes& body);

// Returns the value of the inode at `address` after the commit of its deferred intent `stamp`,
// given the `image` of its sector kDeferredBodyIndex. The result is empty if that is not the
// intent's.
Bytes DecodeDeferredBody(const Sector& image, uint64_t volume_key, RecordAddress address,
                         Stamp stamp);
Sector EncodeDeferredBody(Bytes body, uint64_t volume_key, RecordAddress address, Stamp stamp);

}  // namespace diskbound
