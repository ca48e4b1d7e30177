# Bug 902: a bad sector of a directory's times failed every path through it

**Found by.** An independent model tester, who tried `default_permissions` before it became the default.

**Symptom.** With sector 17 unreadable, every file gave EIO.

**Cause.** Each walk sends a GETATTR for each directory, which failed if the directory's times were unreadable.

**Fix.** The current time replaces them, since it hides no change.

**Test.** `tests/regression/bug_902_directory_state_sector.py`.

**Cost.** `stat` no longer reports that damage.
