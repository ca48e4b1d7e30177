# Bug 1193: a second writeback on a full thin pool lost the file's unsynced writes

**Found by** an independent model tester, as a remainder of bugs 710 and 1072.

**Symptom.** On a full pool, two stores to a mapping with a refused commit between them lost all unsynced writes of the open file.
The loss was reported, and a later store raised `SIGBUS`.

**Cause.** A refused commit leaves the chunks sealed. So the next writeback needed a commit first and failed, which is a loss.

**Fix.** After `ENOSPC`, a writeback unseals the refused chunks, and reads back the written ones that it overlaps. It is then buffered.

**Rejected.** A writeback that waits for space needs no memory. But `msync`, `close`, exits and the invalidation of pages would wait with it, without a limit.

**What remains.** A node that buffers `kMaxNodeChunkCount` chunks still fails the writeback, since a mapping can exceed the host's memory.
The kernel never sends a page twice, so the node can only keep it, delay its reply or fail. The first needs unbounded memory, and the second is the rejected wait.
Refusing page faults at the limit would not help: pages that are already cached become dirty without a request. By reading, a writeback also fails if it is staged, on a fragmented volume.

**Second fix.** A writeback through an `O_SYNC` handle had its own commit, and failed with it. POSIX applies that flag only to `write`, so such a writeback is now buffered like any other,
and `msync` commits it. `stores_survive_with_synchronous_descriptor` fails without that. `test_page_writeback_outlasts_every_timeout` relied on that commit, and now
makes its writeback wait behind the stalled commit of an `msync`.

**Test.** `tests/regression/bug_1193_stores_on_full_thin_pool.py`, whose `stores_beyond_memory_limit` is an expected failure.

**Cost.** About 96 MiB of memory per node at most, while the pool is full.
