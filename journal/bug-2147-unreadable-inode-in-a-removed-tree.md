# Bug 2147: a transient medium error during remove-tree left an inconsistent directory

**Found by** the simulator, with seed 5103721: `fsck` reported `wrong_parent` for a directory in `lost+found`.

**Cause.** The remover moved an entry whose inode it could not read, and so left the inode's `parent` at a directory that it then freed. For a file
that is harmless until its unlink, which took the project from the new entry, and so freed a file that a snapshot contained.

**Fix.** The remover waits for an unreadable directory, and tries again after each lease period. After permanent damage that keeps the subdirectory
allocated until `fsck --repair`. Since [bug 2654](bug-2654-hard-links-stop-a-removal.md), the parent's other entries are freed (`RemoveTreeTest.UnreadableSubdirectoryKeepsNoOtherEntry`).
So are those of the buckets beside a damaged one (`DamagedBucketKeepsOnlyItsOwnEntries`). An unlink or rename of a file whose `parent` differs from its directory first stores the membership of that parent.

**Test.** `RemoveTreeTest.RemovalWaitsForAnUnreadableSubdirectory` and `RemoveTreeTest.SnapshotKeepsAFileThatWasUnreadableDuringTheRemoval`.
