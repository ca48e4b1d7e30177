# Bug 1721: `restore` treated a file with lost writes as intact

**Found by** an independent model tester. A node was killed while it wrote a file, and `scrub` listed lost writes.
`restore` kept the file at 1 MiB of 3 MiB, and exited with 0. It also published an unmarked copy of a marked source.

**Cause.** The verification reads only blocks and checksums, and no call could read the mark without clearing or reporting it.

**Fix.** `getxattr` of `user.diskbound.lost_writes` succeeds for a marked file. `restore` calls it for each intact
target, and for each source after reading its data. A mark is a failure of that name.

**Rejected.** Replacing the target could discard synced data that is newer than the backup. A new state in the
verification ioctl would not have covered sources without reading each of them twice.

**Cost.** An `O_PATH` open and a `getxattr` for each kept file, and a `getxattr` for each copied source. Their time was
not measured. Other calls are unchanged.

**Open.** `getxattr` needs read permission, so a user who may not read a marked target gets no report.

**Test.** `tests/regression/bug_1721_restore_ignores_lost_writes.py`.
