# Bug 916: a waiting link blocked its directory

**Found by.** An independent model tester, who tried `default_permissions` before it became the default.

**Symptom.** A `link` of a file with a paused peer's unsynced writes delayed an unrelated `mkdir` by 16 s.

**Cause.** The kernel checks the source's permissions under the lock of the target directory, and that GETATTR waited
for the writer.

**Fix.** A GETATTR that follows a lookup, in a system call that returns no attributes, is answered like a lookup.

**Test.** `history.dead_writer`, which failed with the new default until this fix.

**Cost.** An inspection of the caller for each `open` and `stat` by path.

**Rejected, and left open.** Inspecting every GETATTR would stall `execve`, whose later checks hold a lock that `/proc`
needs. A caller that cannot be inspected still blocks the directory.
