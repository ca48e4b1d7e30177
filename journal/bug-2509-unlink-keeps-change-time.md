# Bug 2509: the last unlink kept the change time

**Found by** an independent model tester of 0.4.0.

**Symptom.** `fstat` of an open file that a snapshot contains showed the earlier change time after its last unlink.

**Cause.** `CopyPlan::PlanInodeChange` left the time on purpose, so that the unlink needs no copy. POSIX requires the update only while links remain, but ext4 makes it.

**Fix.** The unlink makes the copy if its node has the file open, and if it can reserve the blocks without waiting. So it still cannot fail for lack of space.

**Rejected.** A copy for every last unlink costs 4 KiB and a write for each file that is deleted under a snapshot, and only a descriptor can show the time.

**Left open.** The file is open only on a peer, or the volume is full. A node learns of a peer's open files a heartbeat later.

**Test.** `tests/regression/bug_2509_unlink_keeps_change_time.py`, with an expected failure for the peer.
