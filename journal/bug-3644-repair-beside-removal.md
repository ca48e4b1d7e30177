# Bug 3644: `repair` reported damage if a peer removed the directory meanwhile

**Found by** an independent model tester, with the load `churn`. Release 0.4.0 has it too.

**Symptom.** `repair` of a healthy directory gave `EIO`, and the node logged `a directory entry points to no linked inode`.

**Cause.** `ReadEntryInode` tells a removal from damage only by the validation of the entry, and `CorrectParent` called it before reading the entry.
Also, `IsInodeDamaged` is true for an unlinked inode, and two callers acted on that before they found the entry again: they created `lost+found`, and `restore` took the file for damaged.

**Fix.** `CorrectParent` reads the entry first. `RepairEntry` and `FindDamagedFile` repeat the lookup after they have found damage.

**Test.** Case 3644, which failed in both variants before. The change of `FindDamagedFile` has no case.
