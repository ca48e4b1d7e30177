// Applies RWF_APPEND and RWF_NOAPPEND, which a WRITE request does not contain.
#pragma once

#include <span>

#include "frontend/fuse/workarounds/file_positions.h"
#include "node/cache/cached_file.h"

namespace diskbound {

// The offset of an append is the kernel's cached size. So the flags matter only if the offset is
// not the file's size, and without O_APPEND only if the kernel may have had that size since the
// handle's previous write. Only then is the caller inspected. If its flags remain unknown, the
// write fails with EINTR. KernelCache then corrects the size, so a repetition is unambiguous.
class WritePositions {
 public:
  struct WriteRequest {
    Transfer transfer;
    // Must stay valid for as long as the resolver can be called.
    std::span<const uint8_t> data;
    bool has_append_mode = false;
    // The result of FilePositions::RecordTransfer.
    bool is_offset_repeated = false;
    // When the request arrived.
    SizeBounds kernel_size;
  };

  WritePositions(TransferInspector& inspector, FilePositions& file_positions, WorkerPool& workers)
      : inspector_(inspector), file_positions_(file_positions), workers_(workers) {}

  void RecordOpen(FileHandle handle, SizeBounds kernel_size) {
    handles_.Insert(handle, {.append_offsets = kernel_size});
  }
  // Returns WriteOptions::resolve_position for a WRITE that is no writeback.
  PositionResolver MakeResolver(const WriteRequest& request);

 private:
  struct HandleState {
    // The offsets that an append could have had right after the open or the previous write.
    SizeBounds append_offsets = {0, UINT64_MAX};
    // Of that write.
    uint64_t sequence_number = 0;
    // The kernel's offsets of the resolved parts of the last asynchronous or refused call.
    ByteRange call_range = {0, 0};
    // The error of the last of these parts, if more may follow.
    Status call_status;
  };

  HandleState& GetHandleState(FileHandle handle);
  Task<Result<uint64_t>> ResolvePosition(WriteRequest request, bool may_be_append,
                                         uint64_t file_size);
  Task<Result<bool>> IsAppend(const WriteRequest& request, bool may_be_append);
  // Returns nothing if the answer is unknown.
  Task<std::optional<bool>> IsAsynchronousAppend(const WriteRequest& request, SystemCall call);

  TransferInspector& inspector_;
  FilePositions& file_positions_;
  WorkerPool& workers_;
  BoundedCache<FileHandle, HandleState> handles_{kThreadHistorySize};
};

}  // namespace diskbound
