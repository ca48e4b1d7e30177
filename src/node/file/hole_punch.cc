#include "node/file/hole_punch.h"

namespace diskbound {
namespace {

// Stores zeros in the bytes [begin, end) of one block, unless that block is a hole.
Task<Status> ZeroPartOfBlock(WriteBuffer& buffer, uint64_t begin, uint64_t end) {
  if (begin >= std::min(end, buffer.GetSize())) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const bool is_hole,
                      co_await buffer.GetLockedInode().IsHole(begin / kBlockSize));
  if (is_hole) {
    co_return Status();
  }
  const Bytes zeros(end - begin);
  co_return co_await buffer.StoreUnreserved(begin, zeros);
}

}  // namespace

Task<Status> PunchHole(WriteBuffer& buffer, uint64_t begin, uint64_t end, uint64_t file_size,
                       const CommitOptions& options) {
  CHECK(!buffer.HasWrites() && begin <= end);
  const uint64_t head_end = std::min(end, GetBlockCount(begin) * kBlockSize);
  const uint64_t tail_begin = std::max(head_end, end / kBlockSize * kBlockSize);
  Status status = co_await ZeroPartOfBlock(buffer, begin, head_end);
  if (status) {
    status = co_await ZeroPartOfBlock(buffer, tail_begin, end);
  }
  if (status) {
    status = co_await buffer.CommitWithHole({GetBlockCount(begin), end / kBlockSize}, file_size,
                                            options);
  }
  if (!status) {
    buffer.Discard();
  }
  co_return status;
}

}  // namespace diskbound
