# Bug 313: requests in flight have no memory limit

**Found by** independent model testers (reports `clients` and `stress`).

**Symptom.** 1,200 asynchronous reads of 1 MiB raised a node to 1.8 GiB. Asynchronous writes also take their whole size.

**Cause.** Each request got its buffer on arrival, and the kernel sends up to 4,096.

**Fix.** `ReadLimiter` admits 32 reads of more than 32 KiB per file, and 128 per node. A read that waits for a peer or
for its file's mutex returns the node's permit, so that a dead peer delays no other file.

**Why the rest is open.** A write arrives with its data. To stop reading requests, or to lower `max_background`, would
also hold back the writeback that peers wait for.

**Cached inodes.** The reported 180 bytes per file were node ids, which end only when the kernel evicts an inode. After
16,384 new ones, the node now sends `FUSE_NOTIFY_PRUNE`. In 15 minutes and 218,000 publishes it stayed at 78 to 82 MiB, where
653f0d1 reached 117 MiB after 226,000. Kernels before 6.18 lack that notification. Invalidating entries there would detach
the mounts on them, so that was not built.

**Test.** `bug_313_cached_inodes.py`, and `bug_313_memory_of_requests.py`, whose `asynchronous_writes` is an expected failure.

**Cost.** Deeper queues of large reads gain nothing. Not measured.
