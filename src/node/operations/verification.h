// Compares a file's blocks on the device with their checksums, without the node's caches.
#pragma once

#include "base/repair_protocol.h"
#include "node/operations/node.h"

namespace diskbound {

struct FileVerification {
  repair_protocol::EntryState state = repair_protocol::EntryState::kIntactFile;
  // The version of the inode that points to the damaged block.
  Inode inode;
};

// Fails if the inode `id` is unreadable. Only its single steps have a timeout.
Task<Result<FileVerification>> VerifyFileBlocks(Node& node, InodeId id);

}  // namespace diskbound
