# 604: a mutex in a mapping wakes no waiter on another node

**Found by** an independent model tester (report "field"): of two LMDB writers on different nodes, one slept for ever.

**Cause.** The kernel keys a shared futex by its own inode and offset. Neither the wait nor the wakeup reaches the filesystem.

**Failed attempt.** In a Python prototype, a process on each node mapped the file and woke the semaphore's waiters every 50 ms. Both waiters then got the semaphore. But each wakeup takes the pages back from the other node: two idle waiters caused 2,568 compare-and-writes in 5 s, instead of 18. And the waker's `mmap` invalidates the file's pages, which silently lost another mount's read into them (bug 602). That is worse than the wait.

**Test.** `tests/regression/bug_604_futex_in_mapping.py`, an expected failure.
