# Bug 3984: a rename over a directory gave a false `ENOENT`

**Found by** the simulator: seed 700000996 at commit 8eb354d4. Release 0.4.0 has the same check.

**Symptom.** A rename over an empty directory failed with `ENOENT`, although its source and both parents existed throughout. It changed nothing. The volume must have had a `remove-tree`.

**Cause.** The rename closes the target's trie, so `RemovalGuard` checks that the target is linked once the intents are on the device. The reply to one intent was delayed.
A peer aborted the transaction and removed the target. The check then gave `ENOENT`, and an error of a commit check ends the call without a validation of its reads.

**Fix.** If the transaction changes the inode of the checked directory, and has read it as linked, that `ENOENT` becomes a conflict. The next attempt reads the name again.

**Test.** `RemoveTreeTest.AbortedRenameIsRepeatedAfterTheRemovalOfItsTarget`, the mutant `removed_target_conflict`, and the seed in `PreviouslyFailedSeedTest`.

**Cost.** No command is added unless the check fails.
