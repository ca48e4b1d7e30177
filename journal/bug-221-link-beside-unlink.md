# Bug 221: link gave ENOENT for an existing file

**Found by.** An independent model tester, in the namespace report.

**Symptom.** While another name of the file was being unlinked on the same node, 935 of 12,000 calls failed.

**Cause.** A LOOKUP or GETATTR gave the kernel the new link count before the unlinking thread decremented it. The kernel
refuses a link to an inode whose count is 0.

**Fix.** `LinkCounts` keeps the old count in replies while the removal runs, and makes later ones wait until its thread
has applied the reply.

**Test.** `tests/regression/bug_221_link_beside_unlink.py`.

**Cost.** One inspection after the removal of one of several links.

**Rejected, and left open.** The same error remains possible if a peer adds the second link between the lookup and the
commit of a local unlink.

**A second cause.** On de1f4f1, the tester's script still got `ENOENT` once in 4,000 rounds. The wait took a system call
in `/proc/TID/syscall` as proof that the thread had run and slept again. That file also shows one for a thread that is
being woken: in a test with a pipe, in 5,354 of 10,000 reads directly after the wakeup. `/proc/TID/status` never showed
such a thread as sleeping, and needs no permission to trace. `LinkCounts` now uses it, through `IsReplyPending`. The
script's failure did not repeat in 24,000 calls before this change. The case `untraceable_caller` failed in 3 of 1,000.
A `stat` now waits for up to 50 ms of the unlinking thread's CPU time, instead of 10 ms.

**Still open.** The node cannot observe a thread outside its PID namespace. That case is an expected failure.
