# Bug 603: locks on directories and FIFOs hold on one node only

- **Found by** an independent model tester (report `kernel`).
- **Symptom.** Two nodes hold one exclusive lock.
- **Cause.** FUSE has no lock operations for these inodes, so the kernel grants the lock without a request.
- **Test.** `tests/regression/bug_603_local_locks.py`, an expected failure.
- **Not fixed.** The node cannot make such a lock hold on other nodes. The tester's prototype refuses it with a BPF
  program on the LSM hook `file_lock`. That was not adopted: it needs root and a kernel with that LSM enabled, and it
  fails programs that lock a directory on one node.
