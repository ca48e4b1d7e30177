# Bugs 2502 and 2555: root's fallocate cleared the set-id bits

**Found by** two independent model testers. After `fallocate` or `copy_file_range` by root, the mode 6755 was 755. The search for siblings found that each copy-up of
overlayfs cleared the bits too, and so did root's writes through an overlay.

**Cause.** The kernel sends a SETATTR without fields before those calls, which the node took for `chown(-1, -1)`. overlayfs sets the owner of its copy after the
mode, and FUSE does not say whether a new owner is to clear the bits.

**Fix.** For these two kinds of SETATTR, the node reads the caller's system call. If that is known not to be a `chown`, a new owner keeps the bits, and an empty
request clears those that a write by the thread would. Ignoring the empty request was the first idea, and is unsafe: it is all that an overlay sends for a user's
write, whose WRITE has the mounter's uid.

**Test.** `bug_2502_*`, and the variant `set_id_bits` of `bug_2553_random_commands.py`.

**Cost.** One read of `/proc/TID/syscall` per `chown` and `fallocate`.
