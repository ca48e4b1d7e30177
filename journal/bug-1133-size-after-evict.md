# Bug 1133: an evicted node reported the old end of a file

**Found by** an independent model tester.

**Symptom.** After `evict` of a paused or cut-off node, `sendfile` there returned 0 at the old size of a file that a peer had extended and synced.

**Cause.** The watchdog raises the cached sizes 13 s after the last heartbeat. `evict` waited for that only if the node had pages.

**Fix.** A node also holds `kKernelPagesKey` while it has any size key, and acquires it again after a rejoin.

**Rejected.** `evict` cannot stay immediate: the kernel compares the offset with its size without a request, and a cut-off host cannot learn of
its eviction. Storing the key in the background would leave the first open unprotected.

**What remains.** A running node that notices its eviction closes its own journal, and has its old sizes until its rejoin refreshes them.
An `evict` directly after a rejoin can precede the new key. An open on a full thin pool cannot store the key, and still succeeds,
because reads must work there (`open_on_full_thin_pool` is an expected failure).

**Test.** `bug_1133_size_after_evict.py`. `FileKeysTest.EvictionDoesNotWaitLongAfterTheLastClose` shows that the key ends.

**Cost.** `evict` of an unresponsive node, and the first mount after a crash of its host, take up to 16 s if it had a file open for reading or
appending in its last 40 s. Such a node reads two more sectors a second. Its first such open takes another CAW and a read of the slot.

## Since 0.4.0

Linux 6.12.119 and 7.3.6 send `sendfile` to the node, as 6.1 does, and [the host check](host-check.md) warns about the kernels between them.
`open_on_full_thin_pool` is an ordinary case.
`make test-sendfile` runs it in a guest, where it passed on 6.12.124. It skips on a kernel without the change.
`copy_file_range`, asynchronous reads and page faults still use the cached size.

## A running node, after 0.4.0

**Symptom.** A running node that notices its eviction closes its own journal, which ends `evict`. Until its rejoin, an asynchronous read there ended at the old size.

**Fix.** Before it closes the journal, the node makes the watchdog raise the sizes, as after a stall (`PageExpiry::ExpireSizes`).

**Test.** `size_after_evict_of_running_node`, which fails without the fix.

**Cost.** The rejoin of a node with a readable descriptor waits for the watchdog's next poll, up to 250 ms. Until the sizes are restored, `FIONREAD` is wrong even for an unchanged file,
and bug 969 applies. The watchdog still spares a file with an appender.
