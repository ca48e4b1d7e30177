# Bug 406: `repair` moved a private file into a public `lost+found`

**Found by** independent model testers, in the reports "operator" and "clients".

**Symptom.** A user who could write to the root directory renamed a public directory of root to `lost+found`, and read an
isolated file once its sector worked again.

**Cause.** The online repair checked the directory's owner, but not its mode.

**Fix.** Both repairs use `IsPrivateDirectory`. It ignores the setgid bit, which a new directory inherits.

**Test.** `SectorSweepTest.RepairUsesNoLostAndFoundThatOtherUsersCanEnter`.

**Cost.** If an administrator has opened `lost+found` to other users, isolated files go to `lost+found.1`.
