# Bug 603: locks on directories and FIFOs hold on one node only

- **Found by** an independent model tester (report `kernel`).
- **Symptom.** Two nodes hold one exclusive lock.
- **Cause.** FUSE has no lock operations for these inodes, so the kernel grants the lock without a request.
- **Test.** `tests/regression/bug_603_local_locks.py`, an expected failure.
- **Not fixed.** The node cannot make such a lock hold on other nodes. The tester's prototype refuses it with a BPF
  program on the LSM hook `file_lock`. That was not adopted: it needs root and a kernel with that LSM enabled, and it
  fails programs that lock a directory on one node.
- **Proof, checked in Linux 6.12.** `fuse_dir_operations` has neither `flock` nor `lock`, and `flock(2)` calls the
  filesystem only through the first.
- **Failed attempt.** In a Python prototype, a process on each node held the directory's local lock. It passed the lock on
  only after `/proc/locks` showed a waiter and it had locked a regular file. Overlapping holders fell from 50 of 100 to 0.
  But `flock -n` then failed without contention, and every open directory would need such a holder.
