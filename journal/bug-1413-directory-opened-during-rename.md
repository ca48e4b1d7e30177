# Bug 1413: a directory that is opened during a rename can list as empty (open)

**Found by** an independent model tester. It is a remainder of bug 1304, and 0.3.1 has it too.

**Symptom.** While three nodes competed for the name of a lock directory that was never empty, 3 to 12 listings per run were empty.

**Cause.** The kernel marks the target that it has looked up as removed, although a peer has moved it elsewhere.
`RemoveLookedUpEntry` checks `IsInUse` only before the rename, so it misses a directory that is opened during the call.

**Fix.** None has been tried, for lack of time. Opening the directory again by its path gives the entries.

**Test.** `tests/regression/bug_1413_directory_opened_during_rename.py`, an expected failure.
