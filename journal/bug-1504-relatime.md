# 1504: the mount table said `relatime`

- **Found by** an independent model tester.
- **Symptom.** Reads update no access time, but the mount table said that they do. A purge with `find -atime +30 -delete` removed a file in use.
- **Cause.** `relatime` is the kernel's default, and the node ignored `noatime`.
- **Fix.** Both types of mount always get `noatime`. Bind mounts and remounts inherit it. `strictatime`, `atime` and `diratime` are refused with the reason.
  `relatime` was documented as accepted, so it mounts with `noatime` and logs that.
- **Rejected.** Updating access times would add a commit to the first read of each file each day. Accepting `strictatime` would let an administrator
  believe that a purge is safe.
- **Left.** The kernel does not ask a filesystem before it changes a mount's flags, so an explicit `mount -o remount,bind,relatime` still changes the table.
  `find` does not read the table, so the manual warns about purges.
- **Test.** `regression.1504.*`, which fail on 0.3.2.
- **Cost.** None.
