# Bug 1722: restoring one path at a time split hard links silently

**Found by** an independent model tester, who followed "A sector fails" for each name of a damaged file.

**Cause.** `restore` reproduces only the hard links within SOURCE. If that is one file, it cannot know the other names.

**Fix.** It refuses to copy a single file that has several links, and names the remedy: restore a directory that contains all of
them. `--split-links` asks for the separate copy, which is right for backups whose generations share files (`rsync --link-dest`).

**Rejected.** A notice, the first fix: the exit code was 0, and no later restore could undo the split. Relinking: finding the
other names takes a walk of the whole backup, whose top is unknown. Refusing a directory with links to outside it: that would refuse
every `--link-dest` backup, and `cp -a`, `tar` and `rsync -H` also reproduce only the links within the tree.

**Cost.** No further system call.

**Test.** `tests/regression/bug_1722_restore_splits_hard_links.py`.
