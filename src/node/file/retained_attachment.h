// Keeps a replaced attachment for the snapshots that contain it.
#pragma once

#include "node/session/session.h"

namespace diskbound {

// Makes `transaction`, which replaces the attachment `field` of the inode `id`, give the previous
// block to a garbage inode if a snapshot contains it. Returns whether it does.
Task<Result<bool>> RetainAttachment(Session& session, Transaction& transaction, InodeId id,
                                    Attachment Inode::* field);

}  // namespace diskbound
