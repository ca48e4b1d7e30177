# 601: pages stay cached if all of a node's processes stop

**Found by** the project's own records. An independent model tester (report "kernel") showed it on mounts.

**Cause.** A load through a present page table entry runs no kernel code, and the end of a FUSE connection invalidates nothing. If the node, its helper and its watchdog are killed or frozen together, nothing on that host can act.

**Open.** Peers could refuse to change every file that a failed node had mapped, or mounts could refuse `MAP_SHARED`. The first blocks writers after every crash, and the second breaks SQLite's WAL mode and `numpy.memmap`. Both are worse than the bug.

**Test.** `tests/regression/bug_601_pages_without_watchdog.py`, an expected failure.
