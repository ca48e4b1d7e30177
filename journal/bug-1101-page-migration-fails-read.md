# 1101: memory compaction failed asynchronous reads

**Found by** measurements for [bug 973](bug-973-lost-read-into-mapping.md).

**Symptom.** An io_uring read of 400 MiB into a mapping gave `EINTR` in about one of four runs, without any concurrent call.

**Cause.** While the kernel migrates a page, `/proc/PID/pagemap` shows it as swapped instead of present. The node took that for a removal.

**Fix.** A swapped page of a file counts as present.

**Test.** `CallerMemoryTest.MigratingPageIsNotAbsent`, with an entry from such a run. A process cannot force a migration on a machine with one memory node.
