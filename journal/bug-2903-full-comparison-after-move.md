# Bug 2903: moves between projects make snapshot diff and send compare all files

- **State.** Open.
- **Found by.** An independent model tester, in release 0.4.0.
- **Symptom.** Between two snapshots of p, a file of project q is renamed into p and out again. `snapshot diff` then compares all files, and its notice blames hard links, an earlier format or a repair. The result is right. Under tests/exploration/core without hard links, about half of all diffs did so, some with the notices "Stale file handle" and "sector N has no copy for epoch N". Those two have no case.
- **Promise.** An incremental backup takes a time in proportion to the changes, except for three listed causes (docs/manual/backup.md, Limits).
- **Cause.** The file belongs to all projects, so its copy reaches `ChangeHintFinder::AddFileCopy` (node/projects/change_hints.cc). Its old directory is in q, which has no snapshot and so no copy of its leaf. No entry is found, and `CheckFileUnchanged` fails. `ReadOldDirectory` probably gives the two other notices for a directory outside the old snapshot.
- **Proposed fix.** Ignore a copy whose old parent is outside the old snapshot: if the file is in the new one, a leaf shows it.
- **Test.** `tests/regression/bug_2903_full_comparison_after_move.py` is an expected failure, and passes with `--control`.
