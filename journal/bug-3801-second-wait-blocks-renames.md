# Bug 3801: a change's second wait blocks its node's other renames

**Found by** an independent model tester, by reading. Release 0.4.0 has it too. **Open.**

**Symptom.** `RENAME_EXCHANGE` waits 0.3 s for the live writer of its first file, and then for the failed writer of its second. A rename between two other directories
on that node took 14.3 to 15.1 s in three runs, and returned at once without the first wait. No result is wrong.

**Cause.** The kernel repeats a system call only once, and the deferred wait covers only the first peer. So `RepeatedCalls::RunChange` cannot defer the repetition,
which waits under the kernel's locks. By reading, any change does so if a peer fails between its two attempts.

**Possible fix.** One `WaitForPeer` for both files of an exchange. That would not cover a failure between the attempts.

**Test.** The expected failure in `tests/regression/bug_3801_second_wait_blocks_renames.py`.
