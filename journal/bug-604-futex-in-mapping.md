# 604: a mutex in a mapping wakes no waiter on another node

**Found by** an independent model tester (report "field"): of two LMDB writers on different nodes, one slept for ever.

**Cause.** The kernel keys a shared futex by its own inode and offset. Neither the wait nor the wakeup reaches the filesystem.

**Open.** A node could wake local waiters after each drop, but it would have to find them by scanning all threads, and map the file itself, which takes the pages back from the peer. That was not tried.

**Test.** `tests/regression/bug_604_futex_in_mapping.py`, an expected failure.
