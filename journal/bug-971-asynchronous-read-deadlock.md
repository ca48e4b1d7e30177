# 971: an asynchronous read into a shared mapping deadlocked the node

**Found by** an independent model tester. 9daeea5 has it too.

**Symptom.** A process made AIO reads into a shared mapping of the same mount, while a peer read the mapped file. The
node's event loop blocked until `umount --force`.

**Cause,** from the kernel's stacks. The reply's `writev` locks each page of the buffer to mark it dirty, also for an error. An invalidation held
that lock, and waited for a writeback that only the event loop can answer.

**Fix.** `ReplyThreads` sends the reply to a read if its process may have a writable page of the mount. The event loop waits until that
call has ended or sleeps. Without the wait, it could receive a WRITE of the buffer before the data is in it.

**Other sites,** by reading. The helper and the watchdog send all notifications. The kernel completes page reads, writebacks and
releases in the replying thread too, but waits for no request there. The end of an AIO transfer can: [bug 1001](bug-1001-reply-ends-mount.md).

**Test.** `regression.971.read_beside_page_drop`, which fails on 653f0d1.

**Cost.** In a process with a shared mapping of the mount, the median `pread` of 4 KiB takes 98 to 167 µs instead of 65 to 81
(three runs each, on an overloaded machine). A caller outside the node's PID namespace pays that while any file has writable pages.

**Open.** A node that is killed while such a reply is blocked does not exit until `umount --force` (`kill_during_blocked_reply`). The kernel
fails the writeback only when the last user of the descriptor that received it is gone, and the blocked call is one. A reply must use
the descriptor of its request, so the helper could not send it through its own.
