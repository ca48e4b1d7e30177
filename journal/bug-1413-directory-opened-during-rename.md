# Bug 1413: a directory that is opened during a rename listed as empty

**Found by** an independent model tester. It is a remainder of bug 1304, and 0.3.1 has it too.

**Symptom.** While three nodes competed for the name of a lock directory that was never empty, 3 to 12 listings per run were empty.

**Cause.** The kernel marks the target that it has looked up as removed, although a peer has moved it elsewhere.
`RemoveLookedUpEntry` checked `IsInUse` only before the rename, so it missed a directory that is opened during the call.

**Fix.** That of [bug 1304](bug-1304-open-directory-lists-as-empty.md): the node refuses every removal whose target a peer has moved, and `IsInUse` is deleted.

**Test.** `tests/regression/bug_1413_directory_opened_during_rename.py`. It depends on a race, and can pass on 0.3.2. `regression.1304.path_descriptor_after_deferral` fails there for the same cause.

**Cost.** None for these programs: a target with entries gives the `ENOTEMPTY` that they expect.
