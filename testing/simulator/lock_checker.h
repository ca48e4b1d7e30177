// Checks the flock and fcntl locks of one file.
#pragma once

#include "testing/simulator/history.h"

namespace diskbound {

// The maximum size of an fcntl lock, in bytes.
inline constexpr uint64_t kLockedByteCount = 4;

// A lock is certainly held from the return of its grant until its owner starts to change or release
// it, or its journal is closed. It is possibly held from the request until that change has
// returned. Fails if:
// - two conflicting locks were certainly held at one tick;
// - a request or a test succeeded although a conflicting lock was certainly held throughout, or
//   after the journal of its incarnation had been closed;
// - a conflict was reported although no such lock was possibly held, and there was no fault;
// - a handle kept working in a later incarnation than the one that held its lock.
// The operations of one handle must not overlap.
Status CheckLockHistory(const History& history, const FileOperations& operations);

}  // namespace diskbound
