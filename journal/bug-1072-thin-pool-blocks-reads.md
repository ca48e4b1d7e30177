# Bug 1072: unsynced writes on a full thin pool block reads of their file

**Found by** an independent model tester, in the fix of bug 710.

**Symptom.** After one unsynced append to an open log, a peer's `stat` and reads gave `ETIMEDOUT`. On the writer's node, opening the file
and reading synced bytes gave `ENOSPC`.

**Cause.** A read of a sealed chunk, or one that the kernel splits, needed a commit, and a refused commit leaves all chunks sealed.
`MayRepeatCommit` keeps the write lock, for which peers wait. A node also kept accepting writes to further files, each of which then
blocked peers and held up to a few MiB of memory.

**Fix.** After `ENOSPC`, a read takes the sealed chunks from memory, or from their blocks if only the commit was refused. The parts of a
split read share a version that ends at the next write (see bug 1191). From a refused write until one succeeds, `write` commits before it
returns, so it fails with `ENOSPC`, has no effect and blocks nobody. Stores to mappings are still buffered.
`SEEK_HOLE` and `SEEK_DATA`, which needed a commit too, search the buffered blocks beside the extent tree.

**What remains.** Peers still wait for a file whose writes were accepted before the first refusal, or after a write that a full pool
still took. Every answer to a peer's `stat` breaks
a promise. The old size hides a write that has returned. The new size shows a write that a crash would undo. Discarding the write is bug 710.
Only committing every write on every LUN before it returns would avoid the choice. The timeout is the one that loses nothing and is never wrong.

**Failed attempt.** Writes first stayed synchronous for half a lease period, because a real pool accepts some writes while it is full.
`DamagedSpaceTest.FullThinPoolIsNoDamage` requires buffering as soon as space has returned.

**Test.** `bug_1072_reads_on_full_thin_pool.py`, whose `stat_on_peer` is an expected failure, and four cases of `FullThinPoolTest`.

**Cost.** None while the pool has space.
