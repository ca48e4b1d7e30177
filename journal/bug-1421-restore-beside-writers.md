# Bug 1421: the manual's restore overwrote a file that was published while it ran

**Found by** an independent model tester, in the fix of bug 1381.

**Cause.** `rsync` evaluates `--ignore-existing` seconds before its rename. The restore of a single file likewise checked
its target only before the copy.

**Fix.** A directory's missing entries are copied to a temporary directory and published by `link`, which replaces
nothing. A single file's restore fails if the target's inode has changed during the copy.

**Still open** between that comparison and the `mv`, since Linux has no rename that compares its target. Removing the damaged
file first would have the same race.

**Cost.** Up to two processes per entry. An interrupted restore copies again, and restored directories get the current time.

**Test.** `tests/regression/bug_1421_restore_beside_writers.py`, which runs the manual's text.

**Closed in 0.4.0** by [`diskbound restore`](restore-command.md), which only ever fills an absent name. The node removes a damaged
file from its name in a transaction that requires an unchanged inode. The former expected failure is now
`1421.file_published_before_call_is_kept.linkat`.
