// When a node may have lost writes that it accepted, and what it may answer afterwards.
// `operations` are all those on the file.
#pragma once

#include "testing/simulator/history.h"

namespace diskbound {

// Returns from when the effect of `operation` may vanish. That is kNever unless it is a write whose
// incarnation failed, or ran out of blocks, and that no later result confirms.
Tick GetLossTick(const History& history, const FileOperations& operations,
                 const Operation& operation);

// Whether `barrier`, an fsync, rename or link of the file `inode`, may fail with EIO because of
// lost writes. A rename or link also fails while its node has a handle that has lost a lock.
bool MayReportLoss(const History& history, InodeId inode, const FileOperations& operations,
                   const Operation& barrier);

}  // namespace diskbound
