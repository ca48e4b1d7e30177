// Checks the contents of one file for linearizability and durability.
#pragma once

#include "base/result.h"
#include "testing/simulator/history.h"

namespace diskbound {

// Searches for an order of `operations` that respects real time and in which every read and size is
// that of a sequential file that starts empty. An operation that fails with EIO takes effect before
// its return, or never. One that a crash interrupts has until its journal is closed.
//
// A write without O_SYNC is volatile until a sync, a flush by its node, a truncation, an
// allocation, a rename, a link or any access by another incarnation. Once its incarnation has
// failed, a suffix of the volatile writes may vanish, unless the loss was hidden: the handle that
// made them kept working, their node renamed or linked the file, or the first sync, rename or link
// on any node succeeded.
//
// A search that exceeds its budget counts as a failure.
Status CheckFileHistory(const History& history, const FileOperations& operations);

}  // namespace diskbound
