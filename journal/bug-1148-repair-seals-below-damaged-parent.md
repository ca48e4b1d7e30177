# Bug 1148: `repair` sealed a directory that it could not replace

**Found by** an independent model tester.

**Symptom.** With a bad bucket or mirror sector in the root, `repair` of a subdirectory failed, and its 50 readable files then gave `EIO`
until the sector worked or an offline repair.

**Cause.** Only the rebuild's last transaction changes the parent's entry.

**Fix.** The repair rewrites that entry first. A rebuild that stopped for lack of space, or at an unwritable inode of the
parent, finished when it was repeated after deleting files or repairing the parent.

**Test.** `tests/regression/bug_1148_repair_seals_below_damaged_parent.py`.

**Cost.** One transaction per rebuild.

**Without the fix.** Both regression cases fail on f544e51: the file gives `EIO`.
