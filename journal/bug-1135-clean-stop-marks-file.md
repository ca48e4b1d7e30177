# 1135: SIGTERM marked an intact mapped file

**Found by** an independent model tester.

**Symptom.** A program synced a mapping, renamed its file and kept it mapped. After a SIGTERM of the node, `rename` and `link` of that file gave `EIO`
on every node. So did a stop while two nodes only read a file through writable mappings.

**Cause.** The release of a write lock at the end of a mount marks the file if the lock was taken for pages. The stop cleared that state only for the
files that it wrote back itself, not after an earlier writeback or a page read that it then refused.

**Fix.** After the last reply, `KernelCache` reports every file without writable pages, and the release does not mark those.

**Test.** `tests/regression/bug_1135_clean_stop_marks_file.py`.
