# Bug 1323: `ln -L` of a blocked file blocked the target's directory

**Found by** an independent model tester.

**Symptom.** While a write waited for a dead node, `linkat` through a symbolic link or a descriptor of that file blocked
the target's directory until the takeover. An `unlink` of `REGULAR_FILE/NAME` waited as long for its `ENOTDIR`.

**Cause.** `WaitForBlockedFiles` looked up only the last component of the source. Of the errors of a walk, only `ENOENT` ended its wait.

**Fix.** With `AT_SYMLINK_FOLLOW` or `AT_EMPTY_PATH`, the helper process resolves the source, and the call waits for that file
before it locks the directory. `ENOTDIR` ends the wait too.

**Test.** `tests/regression/bug_1323_followed_link_blocks_directory.py`.

**Cost.** While any file is blocked, such a call resolves its source once per permission check of a directory. Each resolution
has a timeout of 0.5 s, since it can wait for a lock of the caller.
