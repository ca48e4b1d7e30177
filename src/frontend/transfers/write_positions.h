// Applies RWF_APPEND and RWF_NOAPPEND, which a WRITE request does not contain.
#pragma once

#include <span>

#include "frontend/kernel/cached_file.h"
#include "frontend/transfers/file_positions.h"

namespace diskbound {

// The offset of an append is the kernel's cached size. So the flags matter only if the offset is
// not the file's size, and without O_APPEND only if the kernel may have had that size since the
// previous request that held the inode lock. Only then is the caller inspected. If its flags
// remain unknown, the write fails with EINTR. KernelCache then corrects the size, so a repetition
// is unambiguous.
class WritePositions {
 public:
  struct WriteRequest {
    Transfer transfer;
    uint64_t node_id = 0;
    // Must stay valid for as long as the resolver can be called.
    std::span<const uint8_t> data;
    bool has_append_mode = false;
    // The result of FilePositions::RecordTransfer.
    PositionCheck position_check = PositionCheck::kNone;
    // When the request arrived.
    SizeBounds kernel_size;
    // The result of KernelCache::TakeAppendOffsets.
    SizeBounds append_offsets;
    // The result of KernelCache::GetExpiredSize.
    uint64_t expired_size = kExpiredSize;
    // The result of KernelCache::MayPrecedeRaise.
    bool may_precede_raise = false;
  };
  struct Resolver {
    // For WriteOptions::resolve_position.
    PositionResolver resolve_position;
    // Whether it can return the file's size even without `has_append_mode`.
    bool may_be_append = false;
  };

  WritePositions(TransferInspector& inspector, FilePositions& file_positions, WorkerPool& workers)
      : inspector_(inspector), file_positions_(file_positions), workers_(workers) {}

  // Precedes the reply to a truncation or allocation, whose inode lock excludes appends.
  void RecordSizeChange(uint64_t node_id) { partial_appends_.Erase(node_id); }
  // `request` is no writeback.
  Resolver MakeResolver(const WriteRequest& request);
  bool MayHaveAppender(FileHandle handle) { return GetHandleState(handle).may_have_appender; }

 private:
  // An inode's latest write, if that may be an append with further parts.
  struct PartialAppend {
    uint64_t end_offset = 0;
    uint64_t sequence_number = 0;
  };
  struct HandleState {
    // The kernel's offsets of the resolved parts of the last asynchronous or refused call.
    ByteRange call_range = {0, 0};
    // The error of the last of these parts, if more may follow.
    Status call_status;
    // Where a further part of a call with a repeated offset would start.
    std::optional<uint64_t> repeated_call_end;
    // Where a write repeats or continues one whose offset IsAppendByOffset has found to be
    // explicit.
    std::optional<uint64_t> confirmed_offset;
    // An inspection has found an append through the handle, or an unknown block that may be one.
    bool may_have_appender = false;
  };
  enum class Evidence : uint8_t {
    kNone,
    kAppendingBlock,
    kPositionalBlock,
    // The block may have been reused, and the offset is within the kernel's size.
    kMissingBlock,
    kSubmitterDoesNotWait,
  };

  HandleState& GetHandleState(FileHandle handle);
  // `may_be_append` says that the kernel may have had the request's offset as its size.
  Task<Result<uint64_t>> ResolvePosition(WriteRequest request, bool may_be_append,
                                         uint64_t file_size);
  Task<Result<bool>> IsAppend(const WriteRequest& request, bool may_be_append);
  // Decides for a descriptor with O_APPEND, if no control block shows whether RWF_NOAPPEND is set.
  Result<bool> IsAppendByOffset(const WriteRequest& request, bool may_be_append, Evidence evidence);
  Task<Evidence> InspectSubmitter(const WriteRequest& request, SystemCall call);

  TransferInspector& inspector_;
  FilePositions& file_positions_;
  WorkerPool& workers_;
  // By node id.
  BoundedCache<uint64_t, PartialAppend> partial_appends_{kThreadHistorySize};
  BoundedCache<FileHandle, HandleState> handles_{kThreadHistorySize};
};

}  // namespace diskbound
