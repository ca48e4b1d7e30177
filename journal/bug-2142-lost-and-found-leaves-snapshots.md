# Bug 2142: emptying lost+found destroyed files of a snapshot

**Found by** an independent model tester, on real mounts. A live bucket was zeroed, while the snapshot had an intact copy of its parent.
After `fsck --repair` the snapshot was whole. After `rm -r lost+found` and `trim`, its files gave `EIO`. So they did after an online `repair` of that
directory and its `remove-tree`.

**Cause.** The repair gave the file a new entry without changing its inode. The unlink then took the project from that entry, found no snapshot of it, and freed the file.
A rebuilt directory is younger than the snapshot, so its removal stored no former project.

**Fix.** On a volume that has had a cut, the repair makes each salvaged inode a former member of all projects, and clears `identifies_entry`. A check in the unlink
would have needed no write, but would have missed a snapshot of `lost+found` itself, since a write resolves the project from the stale parent. The online
rebuild makes the new directory a former member of all projects.

**Test.** `SnapshotRepairTest.RemovalFromLostAndFoundKeepsTheSnapshot` and `SnapshotRepairTest.RemovalOfARebuiltDirectoryKeepsTheSnapshot`.
