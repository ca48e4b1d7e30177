// Keeps a read(2) from being lost when another thread of its process forks.
#pragma once

#include <sys/uio.h>

#include <span>

#include "frontend/transfers/transfer_inspector.h"

namespace diskbound {

// Before Linux 6.9, FUSE holds only a reference to each page of a read's buffer, and no pin. After
// a fork, a store replaces that page with a copy, and the reply then misses the caller. On such a
// kernel, this stores `parts` through the page table of the read's thread, so that every later copy
// has them. `open_flags` are from the request. Stores nothing if the buffer is unknown, or if no
// other thread can have replaced a page.
Task<Status> FillUnpinnedBuffer(TransferInspector& inspector, WorkerPool& workers,
                                Transfer transfer, int open_flags, std::span<const iovec> parts);

}  // namespace diskbound
