// The parts of MappedReads and FillUnpinnedBuffer that may block.
#pragma once

#include <sys/uio.h>

#include <span>

#include "frontend/callers/caller_memory.h"
#include "frontend/callers/system_call.h"
#include "frontend/linux/helper_calls.h"
#include "frontend/transfers/inspection_history.h"

namespace diskbound {

std::string ConcatenateParts(std::span<const iovec> parts);

struct BufferPart {
  MemoryRange range;
  // Of the first byte that `range` receives.
  uint64_t data_index = 0;
};

// Returns where `call` of `thread_id`, which must have a read offset, receives the `size` bytes at
// the file offset `offset`.
std::vector<BufferPart> ListBufferParts(pid_t thread_id, const SystemCall& call, uint64_t offset,
                                        uint64_t size);

// Returns true only if `call` of `thread_id` reads the `size` bytes at the file offset `offset`
// into anonymous memory. Far cheaper than FillMappedBuffer, and causes no page fault.
bool HasAnonymousBuffer(pid_t thread_id, const SystemCall& call, uint64_t offset, uint64_t size);

// Copies the data of `request` from the parent process into those parts of the buffer of `call`
// that are shared mappings of files on `device`. Copies nothing if `call` is no read or its thread
// cannot be inspected. Fails with EFAULT if a page fault fails.
Result<MappingUse> FillMappedBuffer(const HelperCall::Arguments& request, const SystemCall& call,
                                    dev_t device);

// Causes a write fault on each page of `buffer`, which spans at most 1,024, and changes no byte.
// Fails with EINTR if a page is absent afterwards.
Status DirtyMappedBuffer(pid_t thread_id, MemoryRange buffer);

}  // namespace diskbound
