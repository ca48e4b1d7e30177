// Gives a new incarnation its sector of the journal ring.
#pragma once

#include "format/node_records.h"
#include "node/volume/write_channel.h"

namespace diskbound {

// Archives the journal that is in the sector of `incarnation`, and replaces it by an empty one.
// Returns nothing if that journal is still needed, the archive is full, or a peer interfered. The
// caller must not use `incarnation` then, nor after an error.
Task<Result<std::optional<StoredRecord<Journal>>>> TryCreateJournal(WriteChannel& channel,
                                                                    Incarnation incarnation);

}  // namespace diskbound
