#include "frontend/fuse/workarounds/split_reads.h"

#include "frontend/fuse/workarounds/system_call.h"

namespace diskbound {

Task<Result<ReadResult>> SplitReads::ReadPart(pid_t thread_id, FileHandle handle, uint64_t offset,
                                              size_t size, uint64_t inode_number) {
  std::optional<Part> previous;
  if (Part* const part = previous_parts_.Find(thread_id);
      part != nullptr && part->handle == handle) {
    previous = std::move(*part);
  }
  previous_parts_.Erase(thread_id);
  const bool is_adjacent = previous && previous->end_offset == offset;
  // A read of a changing file's current version waits for its writer, so the inspection comes
  // first.
  const bool inspects_first = is_adjacent && previous->is_changing;
  bool is_continuation = inspects_first && co_await IsContinuation(thread_id, offset, inode_number);
  bool is_changing = is_continuation;
  ReadResult result;
  if (!is_continuation) {
    // With one buffer, each part but the last has the most pages, and the first may be partial.
    const ReadOptions options = {.needs_version = size > kMaxTransferSize - kBlockSize};
    CO_ASSIGN_OR_RETURN(result, co_await filesystem_.ReadShared(handle, offset, size, options));
    is_changing = previous && previous->version != result.version;
    if (is_changing && is_adjacent && !inspects_first) {
      is_continuation = co_await IsContinuation(thread_id, offset, inode_number);
    }
  }
  if (previous && is_continuation) {
    const ReadOptions options = {.version = std::move(previous->version)};
    CO_ASSIGN_OR_RETURN(result, co_await filesystem_.ReadShared(handle, offset, size, options));
  }
  if (result.size == size && result.version) {
    previous_parts_.Insert(thread_id, {handle, offset + size, *result.version, is_changing});
  }
  co_return result;
}

Task<bool> SplitReads::IsContinuation(pid_t thread_id, uint64_t offset, uint64_t inode_number) {
  const SystemCall call = co_await ReadSystemCall(workers_, thread_id);
  co_return call.inode_number == inode_number&& call.GetReadOffset().value_or(offset) < offset;
}

}  // namespace diskbound
