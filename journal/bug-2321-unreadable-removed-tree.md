# Bug 2321: a freed file of a removed tree accepted a write

**Found by** the simulator: in seed 5104956 at commit 79677b3d, `fsck` found a block with two owners.

**Cause.** A change of a file confirms that its directory is linked. The directory's inode had an intent of the remover, whose journal was unreadable for a while,
so the read failed as damage. `IsDirectoryRemoved` then guessed from the directory's other records, which a removed tree keeps, and answered "linked".
The write committed on an inode whose blocks a garbage inode owned already, and freed one of them a second time.

**Fix.** The guess is gone, and the change fails with `EIO`. It existed for `repair`, which must move the entries of a directory with a damaged inode.
That directory is now exempt by name, while its repair runs.

**Tests.** `RemoveTreeTest.FileOfAnUnreadableRemovedTreeRefusesChanges`, with the mutant `removed_tree_unreadable`, and
`DirectoryWithADamagedInodeIsRepairedAfterARemoval`.
