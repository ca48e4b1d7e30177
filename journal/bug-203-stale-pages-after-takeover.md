# 203: the watchdog did not reach every page

**Found by** two independent model testers (reports "history" and "stress").

**Symptom.** After a takeover, a mapping showed old data if over 1,024 pages were dirty, or if the node had ever cached 33,000 files.

**Cause.** The watchdog stopped at 1,024 blocked invalidations. It also started one thread for each file that had ever had a page, and gave up silently when a creation failed.

**Fix.** A queue of ranges is served by threads with small stacks, which are added only for blocked calls; a failed creation is repeated. Files are registered only while they are open, in shared memory, which
replaces the messages through the helper.

Each dirty page still blocks a thread, because its writeback must not fail in a mere stall. So the limit is now 16,384 threads, and the mount limits the kernel to 4,096 dirty pages. A mount without root cannot set that limit.

**Test.** `tests/regression/bug_203_stale_pages_after_takeover.py`; both cases fail on 9daeea5.

**Cost,** not measured. Stores wait for writeback beyond 16 MiB of dirty pages.
