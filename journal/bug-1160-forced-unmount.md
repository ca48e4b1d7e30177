# Bug 1160: stale pages after `umount --force` of a busy mount

**Found by** an independent model tester.

**Symptom.** The unmount failed with `EBUSY`, and the node left the cluster. Mappings and `sendfile` kept returning data that a peer had replaced.

**Cause.** `MNT_FORCE` aborts the connection, after which the kernel refuses the notifications that invalidate pages. Entries and attributes
are not cached, so `stat` and lookups already failed.

**Fix.** The watchdog polls the connection. After an abort it runs `InvalidateOrphanedPages` (bug 601), also while the node is paused. The node
waits for that before it ends a recall of pages or leaves.

**Open** for a mapping whose file no visible process has open, as in bug 601, and for `sendfile` at or beyond the old size. Only a reply or a
notification changes the size, and the abort comes without notice. A node that kept its keys instead would block writers until the last program ends.
A descriptor with `O_WRONLY` does not suffice, because the invalidation needs `mmap` (`mapping_with_write_only_descriptor` is an expected failure).

**Test.** `bug_1160_forced_unmount.py`. `mapping_without_descriptor` and `end_of_file` are expected failures.

**Cost.** A scan of `/proc` after an abort with cached pages, for which the node waits up to 6 s.
