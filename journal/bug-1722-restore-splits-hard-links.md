# Bug 1722: restoring one path at a time split hard links silently

**Found by** an independent model tester, who followed "A sector fails" for each name of a damaged file.

**Cause.** `restore` reproduces only the hard links within SOURCE. If that is one file, it cannot know the other names.

**Partial fix.** It prints a notice if such a source has several links, and the manual says to restore a directory that
contains all of them. The split itself remains a known issue.

**Cost.** No further system call.

**Test.** `tests/regression/bug_1722_restore_splits_hard_links.py`.
