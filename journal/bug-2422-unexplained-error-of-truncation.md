# Bug 2422: the simulator could not explain a truncation's `EIO`

**Found by** the simulator, in seed 8005078.

**Symptom.** A truncation gave `EIO` while the inode of the file's directory was unreadable, on a volume that had had a `remove-tree`.

**Cause.** The checker was wrong. Since the fix of bug 2321, such a change reads that inode to see whether the file is in a removed tree. Unreadable may not count as linked, so the refusal is right.

**Fix.** `MayUseSector` accepts exactly that: `EIO` from a change, in a seed that removes trees, after a refusal of the block of one of the file's directories.

**Test.** `PreviouslyFailedSeedTest`.
