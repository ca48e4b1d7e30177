# 1001: the reply to an AIO transfer hung a detached node

**Found by** a review of the replies for the mistake of [bug 971](bug-971-asynchronous-read-deadlock.md).

**Symptom.** After `umount --lazy`, a program closed its last descriptor during an AIO read or write. The node never exited.

**Cause,** by reading. The thread that writes the reply drops the last reference to the file, and thus to the mount. It then waits for the
requests of the unmount. Kernels that send a synchronous RELEASE on `fuseblk` would need no unmount for this; none was tested.

**Fix.** `ReplyThreads` sends the reply to a transfer whose handle has had a FLUSH since the request arrived.

**Test.** `tests/regression/bug_1001_reply_ends_mount.py`; both cases hang on 653f0d1.

**Cost.** A thread switch for each such reply.
