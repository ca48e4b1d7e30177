# Bug 967: opening publishers stalled other processes

**Found by** an independent model tester, in the fix of bug 405.

**Symptom.** A process with 10,000 descriptors opened a publisher in each of 64 threads. Another process waited 4 s for
an uncontended lock, and in one run 9 publishers got `ETIMEDOUT`.

**Cause.** To find the mount of the channel, each open read the fdinfo of all the caller's descriptors, on the four workers
that other requests share.

**Fix.** The node takes the descriptor's number from the arguments of the caller's `ioctl`, and reads only that one.
It must still refer to the channel's inode.

The scan remains for a call that the node cannot decode, such as a 32-bit program's, or under Yama's restrictions on an
unprivileged node. Omitting it there would bring back bug 405.

**Test.** `tests/regression/bug_967_publisher_descriptors.py` counts the node's reads.

**Cost.** One read of `/proc/TID/syscall` for each open.
