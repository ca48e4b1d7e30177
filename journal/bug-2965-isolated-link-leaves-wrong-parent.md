# Bug 2965: the isolation of one link leaves the file with a wrong parent

**Found by** an independent model tester. The `fsck` of release 0.4.0 does not check parents.

**Symptom.** `repair` moves one link of a file with an unreadable inode to `lost+found`. The sector recovers, and the operator repairs and deletes that link, as the manual says.
`fsck` then reports `wrong_parent` for the remaining links, and exits with 4. Snapshots and incremental backups of the file were right in these runs.

**Promise.** The manual's "another `repair` makes it usable and consistent", and the exact parents of the fix of bug 2601.

**Cause.** The entry fields are the XOR over all links. The isolation cannot update them, and `CorrectParent` (`node/operations/directory_repair.cc`) handles only a `link_count` of 1.
The `unlink` then toggles the fields of an entry that they never included.

**Fix.** The repair, rename or unlink of an isolated name marks the fields of a file with several links as unknown, as for a file of an earlier format. The file stays charged to
its stored project. If a rebuild of its directory moves such a file while it is unreadable, no name shows that, and only `fsck --repair` corrects the fields.

**Test.** `tests/regression/bug_2965_isolated_link_leaves_wrong_parent.py`.
