# Bug 3160: a directory's rename brings buffered writes past a quota

**Found by** an independent model tester. Release 0.4.0 has it too.

**Symptom.** A program writes 21 MB to `job/output` and keeps it open. The rename of `job` into a project with a limit of 4 MB succeeds, and the project then
reports 21 MB. It also happens if a peer renames. After an `fsync` the rename gives `EDQUOT`.

**Promise.** Q1: a project exceeds its quota by at most 1%, or by one call per writing thread.

**Cause.** By reading: `CountLiveTree` in `quota_checks.cc` reads the committed inodes. The buffered writes were admitted outside the project, and their commit
charges it without a check. The rename or link of the file itself commits them first, and is refused.

**Proposed fix.** Make the count commit the writes of each file whose inode is locked, as a `stat` does, or add the locked files' buffered sizes.

**Test.** Case 3160. The control calls `fsync` first.

**Fix.** A rename into a project with a quota first commits the node's buffered writes, and so waits for them. A peer's writes count once it has committed them, as elsewhere.
