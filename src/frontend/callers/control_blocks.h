// Finds the arguments of AIO and io_uring transfers in the memory of their submitter.
#pragma once

#include <span>

#include "frontend/transfers/transfer_inspector.h"

namespace diskbound {

// The fields of an iocb, or of the io_uring_sqe of a read or write.
struct ControlBlock {
  static constexpr uint64_t kFilePosition = UINT64_MAX;

  // Absent for a file that is registered with an io_uring.
  std::optional<int> descriptor;
  bool is_write = false;
  uint64_t offset = 0;
  // RWF flags.
  int flags = 0;
  // If set, `buffer` is the address and the length of an array of iovec.
  bool is_vectored = false;
  MemoryRange buffer;
  bool has_32_bit_pointers = false;
};

// Returns the blocks that may have the file and the direction of `transfer`: those of `call` if it
// is io_submit(2), and otherwise those in the submission queues of the process. The latter include
// completed blocks, and lack running ones whose entries were reused. May block.
std::vector<ControlBlock> ListControlBlocks(const Transfer& transfer, const SystemCall& call);

// Returns the writes that `call` itself submits, to any descriptor. May block.
std::vector<ControlBlock> ListCallWrites(pid_t thread_id, const SystemCall& call);

// Returns the memory to which `call` or a control block would direct the read `transfer`. The
// result can lack its buffer, and include those of other reads. May block.
std::vector<MemoryRange> ListPossibleReadBuffers(const Transfer& transfer, const SystemCall& call);

// Whether the buffers of `block` can supply the write `transfer` from byte `index` on, and start
// with `data_prefix` there. May block.
bool HasWriteData(const Transfer& transfer, const ControlBlock& block, uint64_t index,
                  std::span<const uint8_t> data_prefix);

}  // namespace diskbound
