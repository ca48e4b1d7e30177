# Bug 2807: `tar --acls` dropped a backup's ACLs

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** The owning group got the permissions of the mask.

**Cause.** An ACL was stored only as an extended attribute.

**Fix.** `PaxWriter` adds `SCHILY.acl` records. libarchive's reader then replaces the mode's group bits by the entry for the
owning group, so `PaxReader` restores the mask.

**Test.** `tests/regression/bug_2807_tar_drops_acls_of_archives.py`, and the random series in
`tests/history/test_backup_series.py`.

**Cost.** 0.4.0 would restore a wrong mask from such a member. So a backup in which the two differ has version 2, which 0.4.0
refuses. No form of the record is seen by GNU tar and bsdtar, but not by the libarchive of 0.4.0.
