# Bugs 2561 and 2512: the old size outlasted a peer's truncation

**Found by** two independent model testers of 0.4.0.

**Symptom.** A node had read a page of a file, and a peer truncated it. Through a read-only descriptor, `FIONREAD` and locks relative to `SEEK_END` kept the old size without a limit (2561).
Beside a writable one, `copy_file_range` within the file gave `EINVAL` just after the truncation (2512).

**Cause.** For a file with pages, `ApplyPushedSize` left the shrink to the next `lseek` or page read, or started it without waiting.

**Fix.** Every push starts the shrink and waits for it. Locks no longer use the kernel's size at all (bug 2554).

**Test.** `regression.2561.*` and `regression.2512.*`.

**Cost.** A peer's truncation of such a file waits for the shrink, and hands over its write lock for that.

**What remains.** The wait ends after 500 ms, because the shrink's pin needs the write lock, which a peer with writable pages cannot release during its truncation.
The kernel has the old size until the shrink ends. [Bug 3143](bug-3143-size-after-mapped-truncation.md) later removed that cause for ordinary callers.
