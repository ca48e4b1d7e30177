# 601: pages stay cached if all of a node's processes stop

**Found by** the project's own records. An independent model tester (report "kernel") showed it on mounts.

**Cause.** A load through a present page table entry runs no kernel code, and the end of a FUSE connection invalidates nothing. If the node, its helper and its watchdog are killed or frozen together, nothing on that host can act.

**Partial fix.** `mmap` invalidates a file's pages without a request, also on a disconnected mount. Before it joins, the
node's next mount copies each descriptor of the killed mount with `pidfd_getfd`, and maps it (`InvalidateOrphanedPages`). The
service restarts after 5 s, and a takeover takes 16 s. The cost is a file in `/dev/shm` per mount, and a scan of `/proc` after a crash.

**Failed attempt** for a mapping without a descriptor. Opening `/proc/PID/map_files` gave `ENOTCONN`. `process_madvise` with
`MADV_PAGEOUT` removed a page that one process had mapped, but not one of two processes.

**A stopped watchdog** resumes itself: a POSIX timer sends it SIGCONT, which the kernel also does for a stopped process. The loop rearms the timer every 250 ms, so it expires only during a stop.

**A mapping without a descriptor.** The next mount reads each of its pages through `/proc/PID/mem`, which on a disconnected mount succeeds only for a cached page. If there is one, it
sends the process SIGBUS, as its next access would after an invalidation. SIGKILL follows after 100 ms, because a handler could return to the stale page. The node logs each such process.
The cost is that the process ends even if it would not have used the mapping again. A mapping of over 64 MiB, and a private copy of a page, count as stale ([bug 1642](bug-1642-restart-ends-mapper-without-pages.md)).

**Open** in a frozen cgroup, and until the next mount ([L2](kernel-limits.md#l2-mapped-pages-are-stale-while-no-process-of-the-node-runs)). Peers could refuse to change every file that a failed node had mapped, or mounts could refuse `MAP_SHARED`. The first blocks writers after every crash, and the second breaks SQLite's WAL mode and `numpy.memmap`. Both are worse than the bug.

**Test.** `tests/regression/bug_601_pages_without_watchdog.py`. `page_after_takeover.frozen` and `restart_ends_stale_mapper` fail on 0.3.2. `page_after_takeover.killed` is an expected failure.

**Rejected:** moving the watchdog out of the service's cgroup, so that a freeze or a kill of that cgroup spares it. systemd lets no service write outside its own
cgroup, and a child cgroup is frozen with its parent. The watchdog would also escape the limits and the stop that the administrator has set.
