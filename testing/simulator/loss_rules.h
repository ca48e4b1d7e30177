// When a node may have lost writes that it accepted, and what it may answer afterwards.
// `operations` are all those on the file.
#pragma once

#include "testing/simulator/history.h"

namespace diskbound {

// Returns from when the effect of `operation` may vanish. That is kNever unless it is a write whose
// incarnation failed, or ran out of blocks, and that no later result confirms.
Tick GetLossTick(const History& history, const FileOperations& operations,
                 const Operation& operation);

// Whether the node of `publication`, a rename or a link, may have lost writes to the file or locks
// on it, so that it must answer with EIO.
bool MayRefusePublication(const History& history, const FileOperations& operations,
                          const Operation& publication);

// Whether the LUN may have shown `barrier`, on any node, that a writer of the file `inode` failed.
bool MayReportLoss(const History& history, InodeId inode, const FileOperations& operations,
                   const Operation& barrier);

}  // namespace diskbound
