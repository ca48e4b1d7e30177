# Bug 1721: `restore` treated a file with lost writes as intact

**Found by** an independent model tester. A node was killed while it wrote a file, and `scrub` listed lost writes.
`restore` kept the file at 1 MiB of 3 MiB, and exited with 0. It also published an unmarked copy of a marked source.

**Cause.** The verification reads only blocks and checksums, and no call could read the mark without clearing or reporting it.

**Fix.** The node's verification of a target returns the state `kMarkedFile`. For a source, `getxattr` of
`user.diskbound.lost_writes` succeeds if it is marked; `restore` calls it after reading the data. A mark is a failure of that name.

**Rejected.** Replacing the target could discard synced data that is newer than the backup. The first fix used `getxattr` for targets
too, but that needs read permission, so a user who could not read a marked target got no report. The verification ioctl cannot
cover sources without reading each of them twice.

**Cost.** One read of the inode for each kept file, and a `getxattr` for each copied source. Other calls are unchanged.

**Test.** `tests/regression/bug_1721_restore_ignores_lost_writes.py`.
