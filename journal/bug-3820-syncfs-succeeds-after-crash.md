# Bug 3820: on Linux 6.12, `syncfs` succeeds after the node's crash

- **Found by** an independent model tester, on Debian's 6.12. Linux 7.3 sends SYNCFS, which fails with `ENOTCONN`.
- **Symptom.** Two processes write, and the node gets SIGKILL. The first `syncfs` gives `EIO` and the second succeeds, although both files are empty.
- **Cause.** Such a kernel reaches the node through [a dirty page of the loop device](bug-116-syncfs-without-effect.md), and only the node dirties it again.
  After a crash, its write fails once. The first `syncfs` clears the device's error flag, and later ones find nothing to write.
  Before Linux 6.6, the superblock also records the error for each open descriptor.
- **Open.** No fix was attempted. A process would have to outlive the node until the unmount, and dirty the page before each failed write ends.
  It would hold the loop device open, so it would have to detect every kind of unmount, also lazy ones and those in other namespaces.
  A service manager that kills the node's control group would end it too.
- **Test.** `bug_3820_syncfs_succeeds_after_crash.py`, an expected failure from Linux 6.6 to 7.2.
