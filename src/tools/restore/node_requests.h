// The client side of base/repair_protocol.h. The requests fail with ENOTTY unless the descriptor
// `directory` is on a Diskbound mount.
#pragma once

#include "base/repair_protocol.h"
#include "tools/restore/descriptors.h"

namespace diskbound {

// Describes a file in the state kDamagedAttachment, and its remedy.
tl::unexpected<Error> MakeDamagedAttachmentError();

// Describes a lost-writes mark, and its remedy. The message starts with `subject`.
tl::unexpected<Error> MakeLostWritesError(std::string_view subject);

// Returns where the damaged inode is now, relative to the volume's root, or an empty string.
Result<std::string> RequestRepair(int directory, const std::string& name);

// `directory` must be open for reading.
Result<repair_protocol::EntryState> RequestVerification(int directory, const std::string& name);

// `directory` must be open for reading.
Status CheckDirectoryIsIntact(int directory);

// `source` must be open for reading, and can be on any filesystem.
// These three read, set and clear the mark of lost writes.
Result<bool> HasLostWrites(const OwnedDescriptor& file);
Status MarkLostWrites(const OwnedDescriptor& file);
Status ClearLostWrites(const OwnedDescriptor& file);

}  // namespace diskbound
