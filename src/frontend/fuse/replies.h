// Replies that several operations share. The kernel caches neither their attributes nor entries.
#pragma once

#include "frontend/fuse/request.h"

namespace diskbound {

struct stat ConvertToStat(const Attributes& attributes);
fuse_entry_param MakeEntry(uint64_t node_id, const Attributes& attributes);

void ReplyWithAttributes(Request& request, fuse_ino_t node_id, const Attributes& attributes);

// Counts a lookup and returns its node id, or returns 0 if the kernel does not receive the reply.
uint64_t ReplyWithEntry(Request& request, fuse_ino_t parent, Attributes attributes);
// Likewise, for a lookup of `node_id` that has been counted, with a size from PrepareLookupSize.
uint64_t ReplyWithNodeId(Request& request, uint64_t node_id, const Attributes& attributes);

// These take ownership of the handle, and release it if the kernel does not receive the reply.
void ReplyWithOpenedFile(Request& request, fuse_ino_t node_id, FileHandle handle, int flags);
void ReplyWithCreatedFile(Request& request, const OpenedFile& created, int flags);

}  // namespace diskbound
