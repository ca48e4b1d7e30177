# Bug 221: link gave ENOENT for an existing file

**Found by.** An independent model tester, in the namespace report.

**Symptom.** While another name of the file was being unlinked on the same node, 935 of 12,000 calls failed.

**Cause.** A LOOKUP or GETATTR gave the kernel the new link count before the unlinking thread decremented it. The kernel
refuses a link to an inode whose count is 0.

**Fix.** `LinkCounts` keeps the old count in replies while the removal runs, and makes later ones wait until its thread
has applied the reply.

**Test.** `tests/regression/bug_221_link_beside_unlink.py`.

**Cost.** One inspection after the removal of one of several links.

**A second cause.** On de1f4f1, the tester's script still got `ENOENT` once in 4,000 rounds. The wait took a system call
in `/proc/TID/syscall` as proof that the thread had run and slept again. That file also shows one for a thread that is
being woken: in a test with a pipe, in 5,354 of 10,000 reads directly after the wakeup. `/proc/TID/status` never showed
such a thread as sleeping, and needs no permission to trace. `LinkCounts` now uses it, through `IsReplyPending`. The
script's failure did not repeat in 24,000 calls before this change. The case `untraceable_caller` failed in 3 of 1,000.
A `stat` now waits for up to 50 ms of the unlinking thread's CPU time, instead of 10 ms.

**Hidden callers.** The node cannot observe a thread outside its PID namespace. Since 0.4.0, [hidden callers are refused](hidden-callers.md).

## A peer adds the second link during the unlink

**Cause.** `LinkCounts` ignored the removal of what it took for the only link. A reply between the commit and the decrement then gave the kernel a count of 1.

**Fix.** It records every removal. A lookup of another name, or a reply with a higher count, shows that the file has had two links, and later replies keep that count.
FORGET deletes the record, so that a stream of unlinks does not displace a running one from the table.

**Rejected.** Recording the removal is not enough, since the count is 1 before and after it. Adding 1 to every reply during a removal would keep the kernel's count of a
deleted file above 0, and by reading, inotify would then miss `IN_DELETE_SELF`.

**Test.** `link_added_by_peer_during_unlink`. Without the fix, both variants failed in their first round.

**Cost.** A table entry per unlink, and one read of `/proc` at the first `fstat` of a file that has just been unlinked. No command on the LUN.

## The same, without a lookup or a query

**Cause.** `LinkCounts` inferred the count at the commit from other replies. A `link` through `/proc/PID/fd` sends no lookup, and no query need
fall between the peer's link and the commit. The kernel then decremented its count of 1 to 0.

**Fix.** Each attempt of the removal reports the count that it has read (`EntryName::observed_link_count`), which replaces the inference. If that
exceeds 1, the node makes sure that the kernel's count does too, before it replies.

**Test.** `link_without_query_after_link_by_peer`. Both cases fail without the fix.

**Cost.** The removal of one of several links takes one call of the helper process, and no longer reads the inode beforehand. Other removals are unchanged.

## Bug 1903: the file has moved since the kernel's lookup

**Found by** reading. The known issues listed it as the remainder of bug 221.

**Cause.** The kernel decrements the count of the inode that it has looked up. If a peer has moved that file meanwhile, the removal takes a link from another
file or from none. A rename whose two names have become links of one file does the same.

**Fix.** Each attempt reports the inode that loses a link (`EntryName::removed_link`). If that is another, the node reads the count of the kernel's inode, and
raises it by 1 before the reply. The raise now also ends once the file has no links, instead of repeating for a second.

**Rejected.** `ESTALE` for a moved file, as for a directory. The kernel repeats a call only once, and nodes that replace one name lose that race often.

**Test.** `link_after_move_by_peer_during_removal`. All four variants fail without the fix.

**Cost.** One read for a removal that has lost such a race, and one call of the helper process if the file still exists.
