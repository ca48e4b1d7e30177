# Bug 1160: stale pages after `umount --force` of a busy mount

**Found by** an independent model tester.

**Symptom.** The unmount failed with `EBUSY`, and the node left the cluster. Mappings and `sendfile` kept returning data that a peer had replaced.

**Cause.** `MNT_FORCE` aborts the connection, after which the kernel refuses the notifications that invalidate pages. Entries and attributes
are not cached, so `stat` and lookups already failed.

**Fix.** The watchdog polls the connection. After an abort it runs `InvalidateOrphanedPages` (bug 601), also while the node is paused. The node
waits for that before it ends a recall of pages or leaves.

**A mapping without a readable descriptor** cannot be invalidated, because that needs `mmap`. The watchdog ends its process, as in
[bug 601](bug-601-pages-without-watchdog.md). It has no log, so it leaves the process ids in the `CacheRegistry`, and the node logs them.

**The old size** stays, since only a reply or a notification changes it, and the abort comes without notice. A node that kept its keys instead would block writers until the last program ends.
`sendfile` no longer uses that size on a kernel that passes the host check, but `copy_file_range` does ([L3](kernel-limits.md#l3-three-kinds-of-access-can-see-the-old-end-of-a-file)).

**Test.** `bug_1160_forced_unmount.py`. `mapping_without_descriptor` and `mapping_with_write_only_descriptor` fail on 0.3.2.

**Cost.** A scan of `/proc` after an abort with cached pages, for which the node waits up to 6 s.

## Since 0.4.0

Linux 6.12.119 and 7.3.6 send `sendfile` to the node, as 6.1 does, and [the host check](host-check.md) warns about the kernels between them.
`end_of_file` is an ordinary case.
`make test-sendfile` runs it in a guest, where it passed on 6.12.124. It skips on a kernel without the change.
`copy_file_range`, asynchronous reads and page faults still use the cached size.
