# Bug 2944: `fsck --repair` brings back the files that `remove-tree` has freed

**State:** open.

**Found by** an independent model tester, by reading the code, and shown on real mounts.

**Symptom.** `remove-tree` has removed a tree, and its space is free. Later, group records and one inode are overwritten with zeros. `fsck --repair` then
moves every removed file whose inode has not been reused to `lost+found`, and allocates its blocks again. It salvaged 151 of 200 removed files, although the volume had been
written to since, and the used space rose from 20 to 36 MB. After `rm -r` it salvages none. No live file was harmed.
The operator cannot tell these files from those that have really lost their names.

**Promise.** The files of a removed tree are gone and their space is freed, as after `rm -r`. `lost+found` gets the files that have lost their names or extents.

**Cause.** The remover frees a file without writing its inode (`MayBeFreedWithParent`), so the free block keeps a valid inode with one link.
`SpaceCheck::InspectRecord` in `tools/fsck/space_check.cc` takes each such inode in a group without a bitmap for a lost file. By reading, it does the same in leaked blocks,
as after the loss of the garbage inode that owns them. [Bug 2940](bug-2940-scrub-of-removed-tree.md) has the same origin.

**Proposed fix.** Skip a detached inode that satisfies `MayBeFreedWithParent` if its `parent` is intact and is a removed tree, or is a valid record of another allocation.
If that block was trimmed or holds data, the repair cannot decide, so salvage such files into a subdirectory that says so. Invalidating the inodes before their blocks
are freed would be exact, at one write per run of inodes.

**Test.** `tests/regression/bug_2944_repair_revives_removed_tree.py`.
