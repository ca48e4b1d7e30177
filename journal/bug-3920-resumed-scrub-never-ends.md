# Bug 3920: a scrub that is interrupted regularly never ends

**State:** open.

**Found by** an independent model tester, on real mounts. The second fix of [bug 217](bug-217-scrub-misses-rename.md) introduced it.

**Symptom.** A scrub of 20 to 30 s, interrupted every 12 s, was unfinished after seven runs with `--resume`. Before that fix it ended in the second or third.
It happened with 8,000 empty files and no change, and after one `chmod` of a directory with 105 MB below it.

**Cause.** Only the first walk has a position. The later walks read each inode of the finished part, and all data below a directory with a new change time. Each run starts them again.

| option | verdict |
| --- | --- |
| Undo the fix of bug 217 | A resumed scrub would again exit with 0 without verifying a renamed file. That is a wrong result, whereas `status` shows an unfinished scrub. |
| Do not verify the files below a changed directory | The change time does not tell a `chmod` from a rename. |
| Store the position of the later walks | A rename can pass that position too, so the checkpoint would also need the move numbers of all nodes. Not built. |

**Test.** Case 3920 is an expected failure, with the `chmod`. The manual page and the known issues state the limit.
