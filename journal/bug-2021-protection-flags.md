# Bug 2021: `chattr +i` and `+a` were refused

**Found by** a comparison with other cluster filesystems: nothing protected an archive from a mistaken `rm`.

**Cause.** The node answered the flags' ioctl commands with `ENOTTY`.

**Fix.** The inode stores both flags, and the node enforces them; see [permissions.md](permissions.md#flags).

The kernel does not know the flags, so in 0.4.0 `access` with `W_OK` ignored them. Its GETATTR now fails with `EPERM`, at the cost of reading the caller's stack.

**Open.** A load from a mapping of an `O_RDWR` descriptor gives SIGBUS like a store.

**Test.** `bug_2021_protection_flags.py`.
