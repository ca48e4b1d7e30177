// What the front end does about damage: it names the file, and lets root remove or replace it.
#pragma once

#include "frontend/fuse/request.h"

namespace diskbound {

// Returns the path of `node_id` for a message, or its inode number if the path is unknown.
Task<std::string> DescribeNodeId(Request& request, fuse_ino_t node_id);

// For a request on `node_id` that has failed with ENOENT or ESTALE because Error::sector lacks a
// record. If that is the directory's inode, returns damage or, if its entry is gone, ESTALE.
Task<Error> ClassifyMissingDirectory(Request& request, fuse_ino_t node_id, Error error);

// The kernel sends no UNLINK or RENAME for a name whose lookup fails. If root is in such a system
// call and `entry` is a damaged file, this answers the lookup with a placeholder and returns true.
Task<bool> ReplyWithPlaceholder(Request& request, fuse_ino_t parent, const EntryName& entry);

// Follows an unlink of `entry`, or a rename of `replacement` to it, that has returned `status`. If
// the reason is that the inode of `entry` is damaged, completes the call by isolating that file.
Task<Status> IsolateIfDamaged(Request& request, Status status, const EntryName& entry,
                              const EntryName* replacement);

// Serves repair_protocol::kCommand on the unnamed file `node_id`.
Task<Status> RepairNamedEntry(Request& request, fuse_ino_t node_id, std::string name);

// Serves repair_protocol::kVerifyCommand on the directory `node_id`.
Task<Status> VerifyNamedEntry(Request& request, fuse_ino_t node_id, std::string name);

}  // namespace diskbound
