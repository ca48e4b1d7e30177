// Converts the arguments of the requests that carry a byte range.
#pragma once

#include "frontend/fuse/request.h"

namespace diskbound {

inline ByteRange MakeByteRange(uint64_t offset, uint64_t size) { return {offset, offset + size}; }

inline Transfer RecordTransfer(Request& request, fuse_ino_t node_id, FileHandle handle,
                               ByteRange range, bool is_write) {
  request.MarkAsTransfer(request.GetInode(node_id), handle, is_write);
  return request.GetMount().transfers.RecordArrival(
      {.thread_id = request.GetThreadId(),
       .handle = handle,
       .inode_number = request.GetInode(node_id).block.GetValue(),
       .is_write = is_write,
       .offset = range.begin,
       .size = range.end - range.begin});
}

}  // namespace diskbound
