# Bug 112: the holder of a lost lock overwrote its successor through a mapping

- **Found by** two independent model testers (reports `promises` and `kernel`), one from the project's own records.
- **Symptom.** A child's stores and `msync` succeeded once its parent had closed the lock, or if it had inherited the
  mapping through a process that had exited.
- **Cause.** A writeback names no process, so the node guessed from the threads that had opened and locked the files.
- **Fix.** Before the first page of a file with an `O_RDWR` handle is served after a loss, the node looks for the lock's
  holders among all processes, and reads their shared mappings and descriptors. A later open inspects its caller. A handle
  so found depends on the lost lock until that is released, and its pages are refused meanwhile.
- **Rejected.** At the writeback, `/proc/PID/maps` comes too late: `munmap` has removed the mapping. Failing every `O_RDWR`
  handle at a takeover stops unrelated programs.
- **Test.** `tests/regression/bug_112_stores_under_lost_lock.py`.
- **Cost.** One scan of `/proc` per loss, which that page fault waits for. A refused writeback marks the file, since other
  processes may have stored to the page. If a holder's mappings are unreadable for 5 s, all older handles depend on its lock.
- **Not covered.** A descriptor that a holder receives over a socket after the inspection. That became
  [bug 1501](bug-1501-passed-descriptors.md), whose fix repeats the inspection at each page read.
