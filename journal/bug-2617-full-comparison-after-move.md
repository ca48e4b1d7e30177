# Bugs 2617 and 2903: moves between projects made `snapshot diff` compare all files

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** A file of a directory that had left the project was changed (2617), or a file passed through the project (2903). The result was right, but slow.

**Cause.** The search for hints took a file whose entry was in neither snapshot for one that a repair had moved.

**Fix.** A file's copy names its directory if the resolver has confirmed that entry. The search ignores such a copy if neither snapshot has the entry. Copies of
0.4.0 keep the old rule. A changed directory of another project that cannot be read in the older epoch still causes a full comparison, since it looks like a
lost copy.

**Test.** `bug_2617_full_comparison_after_move.py` and `bug_2903_full_comparison_after_move.py`.

**Left open.** About 120 random sequences of moves caused no full comparison, because a freed copy stays readable until its block is reused. The expected failure
`ChangeHintsTest.OpenBugAreIncomplete*` erases the free blocks first. The search could ignore a directory that only the newer snapshot can read. But a lost copy looks the same, and the backup
would then silently omit all changes below that directory, where it now fails. That was not built: only speed is at stake.
