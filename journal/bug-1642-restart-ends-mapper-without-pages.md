# Bug 1642: the mount after an ordinary crash ended processes without a stale page

**Found by** a model's review of the fix of [bug 601](bug-601-pages-without-watchdog.md), before its release.

**Symptom.** Only the node process was killed, and its watchdog invalidated all pages. The next mount still sent SIGBUS to a process that had
mapped 1 GiB and closed the descriptor.

**Cause.** The mount treated every ended mount alike. It probes a mapping page by page, and assumes that one of over 64 MiB has a cached page.

**Fix.** After its last invalidation on a live connection, the watchdog makes the mount's file in `/dev/shm` read-only. The next mount skips such mounts.

**Rejected.** Probing every page takes a page fault for each, which is 268 million for 1 TiB, before the node can join.

**Test.** `regression.601.restart_keeps_mapper_without_pages`, whose variant `SIGKILL` fails without the fix.

**Cost.** One `chmod` when a mount ends. The mount after such a crash no longer scans `/proc` for pages.
