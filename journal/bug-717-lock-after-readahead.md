# Bug 717: readahead widens locks

**Found by** a review of the project's own records, as three suspicions.

**Symptom.** After `posix_fadvise` with `POSIX_FADV_WILLNEED`, an exclusive lock of one byte gives a peer `EAGAIN` for all others.

**Cause.** Locks on a mapped file are widened, and any page read counts as a mapping. `mmap` sends no request, and neither
does a fault on a page that readahead has loaded.

**Failed attempt.** A build that counted only the mappings in the locker's `/proc/PID/maps` passed the case, but failed
`MappedFileLockTest.ExclusiveLockExcludesOtherNodesUntilTheLastUnlock`. A missed mapping can corrupt a database, while the
bug only refuses a lock.

**Test.** `tests/regression/bug_717_lock_after_readahead.py`, an expected failure.

**The other two** were only read. `readdir` gives `ESTALE` only beyond the manual's limit of 256 MiB of snapshots. `linkat` of
an `O_TMPFILE` file gives `EIO` only after a fault: a refused block, a write that cannot be drained, or a takeover.
