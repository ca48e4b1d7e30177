#include "frontend/fuse/workarounds/write_positions.h"

#include <sys/uio.h>

#include "frontend/fuse/workarounds/system_call.h"

namespace diskbound {

PositionResolver WritePositions::MakeResolver(const WriteRequest& request) {
  const SizeRange* const found = previous_ranges_.Find(request.handle);
  const SizeRange previous = found != nullptr ? *found : SizeRange();
  const uint64_t end_offset = request.offset + request.size;
  previous_ranges_.Insert(request.handle, {std::max(request.min_kernel_size, end_offset),
                                           std::max(request.max_kernel_size, end_offset)});
  if (!request.has_append_mode &&
      (request.offset < std::min(previous.min_size, request.min_kernel_size) ||
       request.offset > std::max(previous.max_size, request.max_kernel_size))) {
    return nullptr;
  }
  return [this, request](uint64_t file_size) { return ResolvePosition(request, file_size); };
}

Task<uint64_t> WritePositions::ResolvePosition(WriteRequest request, uint64_t file_size) {
  // RWF_NOAPPEND, which Linux has had since 6.9.
  constexpr int kNoAppendFlag = 0x20;
  if (request.offset != file_size) {
    const SystemCall call = co_await ReadSystemCall(workers_, request.thread_id);
    const int flags = call.inode_number == request.inode_number ? call.GetWriteFlags() : 0;
    if (request.has_append_mode ? (flags & kNoAppendFlag) != 0 : (flags & RWF_APPEND) == 0) {
      co_return request.offset;
    }
  }
  // The next part of a large append follows this one, even if the kernel's size has been raised.
  if (SizeRange* const range = previous_ranges_.Find(request.handle)) {
    range->min_size = request.offset + request.size;
  }
  co_return file_size;
}

}  // namespace diskbound
