// Replies that several operations share. The kernel caches no attributes, and entries only under
// directory keys.
#pragma once

#include "frontend/fuse/request.h"

namespace diskbound {

void ReplyWithAttributes(Request& request, fuse_ino_t node_id, const Attributes& attributes);

// Counts a lookup and returns its node id, or returns 0 if the kernel does not receive the reply.
uint64_t ReplyWithEntry(Request& request, fuse_ino_t parent, const Attributes& attributes,
                        uint64_t excluded_node_id = 0, Duration timeout = {});

// These take ownership of the handle, and release it if the kernel does not receive the reply.
void ReplyWithOpenedFile(Request& request, fuse_ino_t node_id, FileHandle handle, int flags);
void ReplyWithCreatedFile(Request& request, const OpenedFile& created, int flags);

}  // namespace diskbound
