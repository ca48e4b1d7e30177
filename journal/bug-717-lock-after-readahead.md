# Bug 717: readahead widens locks

**Found by** a review of the project's own records, as three suspicions.

**Symptom.** After `posix_fadvise` with `POSIX_FADV_WILLNEED`, an exclusive lock of one byte gave a peer `EAGAIN` for all others.

**Cause.** Locks on a mapped file are widened, and any page read counted as a mapping.

**Undone fix** (3a08951). A lock request looked for a mapping in `/proc/PID/maps` of the locker, the file's openers and the threads that read
pages. One that had exited or could not be inspected counted as a mapper. A first
version counted only the locker's shared mappings, and failed `MappedFileLockTest`.

**Test.** `tests/regression/bug_717_lock_after_readahead.py`, an expected failure.

**Open.** That fix passed the test. But by reading, it missed a process that maps an inherited descriptor after another process has
read the pages. A missed mapping can corrupt a database, which is worse than a needless `EAGAIN`.

**The other two** were only read. `readdir` gives `ESTALE` only beyond the manual's limit of 256 MiB of snapshots. `linkat` of
an `O_TMPFILE` file gives `EIO` only after a fault: a refused block, a write that cannot be drained, or a takeover.
