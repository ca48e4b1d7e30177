# Bug 1703: a daemon was refused for a later lock of its former shell

- **Found by** an independent model tester, before the release of the fix of [bug 1501](bug-1501-passed-descriptors.md).
- **Symptom.** A daemon opened a file while the node had an unrelated lock, and detached. Its former shell later took a lock and lost it.
  The daemon's `pwrite` and `msync` gave `EIO`.
- **Cause.** The ancestors that were recorded at the open counted with all their locks, however late they had opened them.
- **Fix.** Handles are numbered in the order of their opens. A recorded ancestor counts only for a lock whose handle is older than the
  written one. The caller, the opener and their current ancestors still count for all locks.
- **Alternative, not built.** Comparing the time of the lock request would need more state, and would miss a shell that unlocks and
  locks the same descriptor again.
- **Cost.** A second inspection of `/proc`, only if the first has found a lost lock with a newer handle. No LUN command.
- **A second cause.** A writeback compared each lock with the file's newest `O_RDWR` handle, so another process's open still refused the
  daemon's stores. It now inspects each handle's opener apart.
- **Test.** `tests/regression/bug_1703_daemon_detached_before_lock.py`. All three cases fail without the fix.
