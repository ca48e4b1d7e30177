# 971: an asynchronous read into a shared mapping deadlocked the node

**Found by** an independent model tester. 9daeea5 has it too.

**Symptom.** A process made AIO reads into a shared mapping of the same mount, while a peer read the mapped file. The
node's event loop blocked until `umount --force`.

**Cause,** from the kernel's stacks. The reply's `writev` locks each page of the buffer to mark it dirty, also for an error. An invalidation held
that lock, and waited for a writeback that only the event loop can answer.

**Fix.** `ReplyThreads` sends the reply to a read while an open file of the mount has had writable pages. The event loop waits until that
call has ended or sleeps. Without the wait, it could receive a WRITE of the buffer before the data is in it.

**Other sites,** by reading. The helper and the watchdog send all notifications. The kernel completes page reads, writebacks and
releases in the replying thread too, but waits for no request there. The end of an AIO transfer can: [bug 1001](bug-1001-reply-ends-mount.md).

**Test.** `regression.971.read_beside_page_drop`, which fails on 653f0d1.

**Cost.** In a process with a shared mapping of the mount, the median `pread` of 4 KiB takes 98 to 167 µs instead of 65 to 81
(three runs each, on an overloaded machine).

## Two mounts

The first fix spared processes without a mapping of the same mount. If two processes each read from one mount into a mapping of the other, both
event loops could wait for each other's writeback (`crossed_reads`, which hung in four of four runs). Now every read on a node with such a file pays the
thread switch: 76 to 116 µs instead of 53 to 76 for 4 KiB, and 203 to 279 instead of 120 to 159 for 512 KiB (medians of three runs, at a load average of 150).

A node without such a file still replies on its event loop, which by reading can wait for another filesystem's writeback of the buffer.

## A killed node

A node that was killed during a blocked reply did not exit until `umount --force` (`kill_during_blocked_reply`). The kernel
fails the writeback only when the last user of the descriptor that received it is gone, and the blocked call is one. That thread also
kept the helper's socket open.

The helper now polls for a node whose exit has started, and cleans up as after its end. It first lets the kernel queue the node's requests
again (`FUSE_NOTIFY_RESEND`), so that it can fail the writeback. It fails reads on other threads, since those replies block too.

**Failed attempt.** The first version waited for a zombie with remaining threads, and then aborted the connection. In 2 of 100 runs the node still did not exit. The one stack
taken showed its last thread in `fuse_dev_release`, which ends the unanswered reads and locks their pages.

**Open,** by reading. Linux 6.6 to 6.8 lack that notification. And `fuse_dev_release` and an abort end all received requests on one thread. If an unanswered
asynchronous read precedes the WRITE for which an invalidation of its buffer waits, that thread blocks until a reboot. No test provokes this, since it could not clean up.

## Since 0.4.0

The node allows `MAP_SHARED` only if the kernel's INIT request has `FUSE_HAS_RESEND`, so Linux 6.6 to 6.8 give `ENODEV` like 6.1. None of them was run:
`no_shared_mapping_without_resend` hides the flag with a preloaded library, and fails on 0.3.2. The rare order of requests remains open.
