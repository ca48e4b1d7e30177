# Bug 1511: `repair` exited with 0 for a file with damaged data

**Found by** an independent model tester.

**Symptom.** `scrub` named a file. `repair` said that it had no damaged record, and left it in place.

**Cause.** `repair` read only the inode. It missed damage to the data, the extent tree, the extended attributes and the lock table.

**Fix.** The node reads all of those from the LUN, without its caches, in steps of 256 extents that each have their own timeout. A failure
counts if the inode is unchanged afterwards, three times in a row. The entry then moves to `lost+found`, in a transaction that requires that
version of the inode and no live holder of the write lock. After three such conflicts, the repair fails with `EBUSY`.

A file with intact data and a damaged attachment stays, and the repair fails with the remedy. Isolating it would let a restore
replace newer, intact data by its backup.

**Rejected.** Reading the file in the tool: the node can answer from its cache, and the tool's verdict cannot be part of a transaction.

**Test.** The three cases of `tests/regression/bug_1511_repair_accepts_damaged_file.py` fail with 0.3.2.
`SectorSweepTest.RepairKeepsAFileThatAPeerRewritesMeanwhile` pauses a repair at every 0.5 ms and rewrites the file, for the mutant `isolation_of_rewritten_file`.

**Cost.** The repair of a file reads it once, with one command per extent.

**Limits.** As after a rename, a program that has opened the file, or looked it up for an `open`, writes to it in `lost+found` afterwards.

## The other tools

The rule is that no write or exit code 0 rests on a sector that the tool could not read. These are the calls that turn an unreadable
sector into zeros, by reading:

| caller | an unreadable sector |
| --- | --- |
| the check of `mkfs` for a blank device | counted as blank: [bug 1672](bug-1672-mkfs-with-unreadable-signature.md) |
| the fencing checks of `mkfs`, `upgrade` and `fsck --repair` | counts as a node that may still write |
| `fsck`, `scrub`, `extract` | is a problem if they need it; `fsck --repair` stops |
| the labels, in `fsck` | is printed as a missing label, which is not damage |
| `status`, `metrics` | is listed as a damaged slot; their exit code says nothing about health |

`status` keeps its exit code 0 with a damaged slot. Its man page promises that, its output names the slot, and the systemd service waits for
that code before it mounts, so one bad sector would keep every host out.
