# Bug 3502: a crash marked a file that had been created and closed empty

**Found by** the [history checker](bug-3500-checker-rejects-documented-errors.md).

**Symptom.** A node created a file, closed it without a write, and crashed. A peer's `rename` gave `EIO`.

**Cause.** A new file starts with its write lock. `FlushFile` released a lock only after a write, a truncation, an `fallocate` or a page read, and otherwise left that to the background.

**Fix.** The create counts as a write, so `close` releases the lock. Nothing cheaper exists: until the node writes to the LUN, peers see the same sectors as for a file with unsynced writes, which must be marked.

**Tests.** `LossMarkTest.FileThatWasClosedEmptyIsNotMarked`, the mutant `close_releases_lock_of_create`, and `tests/regression/bug_3502_empty_file_is_marked.py`.
The checker's rule now accepts the `EIO` only if the creator's fault overlaps its `open` and `close`. It cannot be deleted, because a crash between those calls marks the file ([bug 230](bug-230-intact-file-is-marked.md)).

**Cost.** None for a file that is written before its first `close`, such as a tile. The `close` of an empty file waits for the release, for at most 32 files after the node's last write (`CreateLockPolicy`).
200 tiles took 831 compare-and-writes before the fix, and 830 with it.

FUSE does not tell the last `close` from another. A shell's `command >new_file` closes the original of a duplicate before it writes, which raised its cost from 3 compare-and-writes to 7.
So the first `close` of an [unused file](bug-3940-close-beside-second-descriptor.md) keeps the lock if its caller still has the file as one of the descriptors 1 to 9 (`IsRedirectionClose`, `3502.redirection_keeps_write_lock`).
The 4 further ones remain if another process closes the descriptor before the first write, such as the parent that has opened a child's output file.
