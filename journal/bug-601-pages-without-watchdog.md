# 601: pages stay cached if all of a node's processes stop

**Found by** the project's own records. An independent model tester (report "kernel") showed it on mounts.

**Cause.** A load through a present page table entry runs no kernel code, and the end of a FUSE connection invalidates nothing. If the node, its helper and its watchdog are killed or frozen together, nothing on that host can act.

**Partial fix.** `mmap` invalidates a file's pages without a request, also on a disconnected mount. Before it joins, the
node's next mount copies each descriptor of the killed mount with `pidfd_getfd`, and maps it (`InvalidateOrphanedPages`). The
service restarts after 5 s, and a takeover takes 16 s. The cost is a file in `/dev/shm` per mount, and a scan of `/proc` after a crash.

**Failed attempt** for a mapping without a descriptor. Opening `/proc/PID/map_files` gave `ENOTCONN`. `process_madvise` with
`MADV_PAGEOUT` removed a page that one process had mapped, but not one of two processes.

**Open** for such mappings, for a frozen node, and until the next mount. Peers could refuse to change every file that a failed node had mapped, or mounts could refuse `MAP_SHARED`. The first blocks writers after every crash, and the second breaks SQLite's WAL mode and `numpy.memmap`. Both are worse than the bug.

**Test.** `tests/regression/bug_601_pages_without_watchdog.py`. Its cases without a restart are expected failures.
