# Bug 207: `..` and getcwd missed a peer's rename

**Found by.** The manual listed it; an independent model tester reproduced it in the kernel report.

**Symptom.** After a peer had moved `queued/job` to `running/job`, `../state` from a descriptor was still the file in
`queued`. `getcwd` was late on a slow node, and for 2 s after each `chdir` with `default_permissions`.

**Cause.** The kernel answers both from its dentries. The node corrected only working directories and long-open ones,
and a rename waited for that for only 1.2 s.

**Fix.** `default_permissions` is the default, so a GETATTR precedes each use of `..`. If the inode has another parent
than the dentry, that request moves the dentry, or fails with ESTALE if it cannot and the caller's path has `..`. It
recognizes `chdir` by inspecting the caller. A rename waits for a holder that sends heartbeats, for up to a lease
period.

**Test.** `tests/regression/bug_207_parent_after_rename.py`.

**Cost.** An inspection and, without a read lease, a read per directory of each path. The rename of a directory waits
for a slow node that works in it.

**Rejected, and left open.** Waiting a lease period unconditionally would stall two nodes that move each other's
directories, so a holder answers after 1 s if its kernel's locks may be the obstacle. `getcwd` is then late, as it is
after a takeover, which remains an expected failure: it sends no request.

**Failed attempt** for an unresponsive node. A script sent the notification that a watchdog could send for a paused node,
`FUSE_NOTIFY_INVAL_ENTRY`. With `FUSE_EXPIRE_ONLY`, or for an ancestor, `getcwd` still gave the cached path. For the working
directory itself it gave `ENOENT`, although nobody had renamed it. Without that flag, a tmpfs below the directory was also
detached, and its files were lost. Every long pause would have both effects.
