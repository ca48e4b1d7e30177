// The only call from the allocator up to the file layer.
#pragma once

#include <functional>

namespace diskbound {

// Starts a commit of every file with buffered writes, so that their reserved and taken blocks leave
// the pool. It only spawns tasks: it must not wait, and must not call the allocator itself.
//
// The lock order is: the wait in Allocator::Reserve, then File::mutex, then the mutex of
// PoolRecords. The wait can depend on the commits, and each commit takes both mutexes. Therefore:
// - A write reserves its blocks before it takes File::mutex, or commits the file first.
// - A commit, which holds File::mutex, uses that reservation. For further blocks it passes
//   ReserveAccess::kVolumeReserve, and its own file's commit cannot end its wait.
// - A transaction allocates nothing after Allocator::PrepareCommit or ConsumeInPoolRecords, which
//   can take the mutex of PoolRecords.
using CommitRequest = std::function<void()>;

}  // namespace diskbound
