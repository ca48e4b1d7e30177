# Bug 2905: other users' changes of attributes take root's reserve

- **State.** Open.
- **Found by.** An independent model tester, in release 0.4.0.
- **Symptom.** Only the reserve is left, and a user's `mkdir` fails. That user's `setxattr` still succeeds, and so does `chmod` of a file that a snapshot contains. Each takes 4 KiB of the reserve: 4 MB for 1,000 files. One node, no fault, every run.
- **Promise.** Other users get `ENOSPC` before the volume is full, so that root can still write (docs/manual/quotas.md, Root's reserve).
- **Cause.** Only creations, writes and `fallocate` call `CheckRootReserve`. `WriteAttachedList` and `CopyPlan::AllocateBlocks` allocate without it. By the code, ACLs, renames, truncations and hole punches do too.
- **Proposed fix.** Check the reserve where a call's transaction reserves blocks, except for the calls that may use the volume's reserves on a full volume.
- **Test.** `tests/regression/bug_2905_metadata_uses_root_reserve.py` is an expected failure, and passes with `--control`.
