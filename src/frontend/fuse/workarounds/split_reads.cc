#include "frontend/fuse/workarounds/split_reads.h"

#include "frontend/fuse/workarounds/system_call.h"

namespace diskbound {

Task<Result<ReadResult>> SplitReads::ReadPart(pid_t thread_id, FileHandle handle, uint64_t offset,
                                              size_t size) {
  ReadOptions continuation;
  if (Part* const previous = previous_parts_.Find(thread_id)) {
    if (previous->handle == handle && previous->end_offset == offset) {
      continuation.version = std::move(previous->version);
    }
    previous_parts_.Erase(thread_id);
  }
  // With one buffer, each part but the last has the most pages, of which the first may be partial.
  const ReadOptions options = {.needs_version = size > kMaxTransferSize - kBlockSize};
  CO_ASSIGN_OR_RETURN(ReadResult result,
                      co_await filesystem_.ReadShared(handle, offset, size, options));
  if (continuation.version && continuation.version != result.version) {
    const SystemCall call = co_await ReadSystemCall(workers_, thread_id);
    if (call.GetReadOffset().value_or(offset) < offset) {
      CO_ASSIGN_OR_RETURN(result,
                          co_await filesystem_.ReadShared(handle, offset, size, continuation));
    }
  }
  if (result.size == size && result.version) {
    previous_parts_.Insert(thread_id, {handle, offset + size, *result.version});
  }
  co_return result;
}

}  // namespace diskbound
