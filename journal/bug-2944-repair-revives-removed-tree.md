# Bugs 2406 and 2944: `fsck --repair` brought back the files that `remove-tree` had freed

**Found by** an independent model tester, by reading the code, and shown on real mounts.

**Symptom.** After the loss of group records and of one inode, the repair moved 151 of 200 removed files to `lost+found`.

**Cause.** The remover frees a file without writing its inode, and the search of groups without a bitmap took each inode with a link for a lost file.

**Fix.** That search skips a file whose parent is not a linked directory, unless entries have been lost and the usage counters show missing inodes. It then
still salvages them all: a file that 0.4.0 has moved in a rebuild also names a removed directory, and dropping it would lose data.

**Test.** `bug_2944_repair_revives_removed_tree.py`, and `RepairVersionsTest.FilesOfARemovedDirectoryAreSalvagedIfEntriesAreLost` for the exception.

**Why the exception has no fix.** A freed file and a live one that 0.4.0 has moved have the same sector: one link, and a parent that is gone. Its bitmap and its entry are the only
other evidence, and the exception applies only when both are lost. The usage counters give the number of missing inodes, but not which. Dropping them all would lose the live file, so the repair
returns too many. A tombstone per freed file would cost the compare-and-write that `remove-tree` exists to avoid, and not help the trees that are already freed.
`removed_files_stay_removed_beside_lost_entries` is the expected failure.
