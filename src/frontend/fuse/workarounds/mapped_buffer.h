// The helper process's part of MappedReads.
#pragma once

#include "frontend/fuse/workarounds/helper_calls.h"
#include "frontend/fuse/workarounds/system_call.h"

namespace diskbound {

// Copies the data of `request` from the parent process into those parts of the buffer of `call`
// that are shared mappings of files on `device`. Returns their size, which is 0 if `call` is no
// read or its thread cannot be inspected. Fails with EFAULT if a page fault fails.
Result<uint64_t> FillMappedBuffer(const HelperCall::Arguments& request, const SystemCall& call,
                                  dev_t device);

}  // namespace diskbound
