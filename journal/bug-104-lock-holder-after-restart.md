# Bug 104: a lock holder kept writing after its node's restart

- **Found by** an independent model tester (report `field`).
- **Symptom.** A node was killed and mounted again. A job under `flock` then renamed its old catalog over its successor's,
  and an old SQLite connection overwrote a peer's journal. Both reached the new mount by path.
- **Cause.** Lost locks were known only to the process that had granted them.
- **Fix.** `LockRegistry` lists the inode of each handle that has a lock in a file in `/dev/shm`, before the grant is
  answered. The next mount of that node name treats a descriptor of such a file on the old mount as a lost lock, until no
  process has one.
- **Rejected.** The volume's lock lists do not serve, because the successor removes the void entry. Refusing every process
  with any descriptor of the old mount needs no state, but a daemon with an open log would stop all its jobs.
- **Test.** `tests/regression/bug_104_lock_holder_after_restart.py`.
- **Cost.** A write to tmpfs per lock and unlock. Without a writable `/dev/shm`, lock requests fail with `EIO`.
- **Second fix.** A mount under another node name ignored the list. Its file name now also identifies the volume, and a mount
  adopts each list of that volume that has a lock and whose `flock` is free, which shows that its node has ended. Requiring a lock
  matters: a node that is starting has created its file but not yet locked it. `104.restart_under_another_name` fails without
  this fix. A mount reads one more file for each other mount of the volume on its host.
- **Not covered.** A mount under another name while the old node's process exists, another `/dev/shm`, a previous mount by an earlier release, and
  holders that the node may not trace.

## After 0.4.0

The holders that the node may not trace [are refused](host-check.md#what-a-host-that-only-gets-a-warning-refuses) on the disk server too.
