// Deferred intents: the intents of a later fsync and rename, which a create stores inside the
// bodies of its inode and its leaf bucket. docs/internals/deferred-intents.md has the protocol.
#pragma once

#include <absl/functional/function_ref.h>

#include "format/inode_records.h"
#include "format/node_records.h"

namespace diskbound {

// Returns the deferred intents in `body`, which may be of any type.
std::vector<Stamp> ListDeferredIntents(const Bytes& body);

// Whether the leaf bucket `body` has an entry besides its removed ones, or is invalid.
bool HasLiveEntry(const Bytes& body);

// Whether the outcome of the deferred intent in `entry` decides what `name` refers to.
bool CoversName(const DirectoryEntry& entry, std::string_view name);

// Returns the leaf bucket `body` with its committed intents applied and its aborted ones removed.
// The result is empty if `body` is invalid.
Bytes ResolveEntryIntents(const Bytes& body, absl::FunctionRef<Outcome(Stamp)> get_outcome);

// Returns the outcome of the deferred intent in the entry for `inode`, given the inode's value and
// its `image`, but no journal. kPending means that a transaction has begun to commit the intent.
Outcome InferEntryOutcome(const Inode& inode, const RecordImage& image);
// For a result of kPending: whether the evidence is only that an inode of format 2 has had another
// change, which may or may not have followed its rename.
bool IsEntryOutcomeUnknown(const Inode& inode, const RecordImage& image);

// Returns the value of the inode `body` after the abort of its deferred intent.
Bytes AbortInodeIntent(const Bytes& body);

// Returns the index, in its block, of the sector for the deferred body of the inode `body`.
size_t GetDeferredBodyIndex(const Bytes& body);

// Returns the value of an inode after the commit of its deferred intent `stamp`, given the `image`
// at the `address` of that intent's body. The result is empty if `image` is not the intent's, and
// may have a further deferred intent.
Bytes DecodeDeferredBody(const Sector& image, uint64_t volume_key, RecordAddress address,
                         Stamp stamp);
Sector EncodeDeferredBody(Bytes body, uint64_t volume_key, RecordAddress address, Stamp stamp);

}  // namespace diskbound
