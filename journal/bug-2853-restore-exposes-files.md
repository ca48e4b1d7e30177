# Bug 2853: `restore` made private files readable

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** Another user had recreated a removed directory of mode 0700. Root's `restore` filled it, and everybody could read the
files.

**Cause.** An existing directory was entered whatever its permissions were.

**Fix.** `FindExposure` compares what each user and group of the two ACLs may read or search. Below a directory that grants more
than its source, each missing entry is a failure. Root and the caller may own any directory. For the target that the operator
names, only the owner counts, since importing a private directory into a prepared one is common.

Refusing every other owner was rejected: it fails the restore of public files, and a restore that has nothing to add.

**Test.** `tests/regression/bug_2853_restore_exposes_private_files.py`.

**Cost.** Two queries of an ACL per directory. A directory that was opened up on purpose needs a `chmod` for the restore.
