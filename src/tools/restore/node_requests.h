// The client side of base/repair_protocol.h. Both calls fail with ENOTTY unless the descriptor
// `directory` is on a Diskbound mount.
#pragma once

#include "base/repair_protocol.h"
#include "tools/restore/descriptors.h"

namespace diskbound {

// Describes a file in the state kDamagedAttachment, and its remedy.
tl::unexpected<Error> MakeDamagedAttachmentError();

// Returns where the damaged inode is now, relative to the volume's root, or an empty string.
Result<std::string> RequestRepair(int directory, const std::string& name);

// `directory` must be open for reading.
Result<repair_protocol::EntryState> RequestVerification(int directory, const std::string& name);

// Fails if `file`, which can be on any filesystem, has a lost-writes mark. The error's message
// starts with `subject`.
Status CheckNoLostWrites(const OwnedDescriptor& file, std::string_view subject);

}  // namespace diskbound
