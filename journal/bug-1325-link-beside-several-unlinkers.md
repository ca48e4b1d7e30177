# Bug 1325: `link` gave `ENOENT` beside several unlinks of the file's other names

**Found by** an independent model tester.

**Symptom.** Three processes on one node linked a file and removed their links. 10 of 159,000 calls of `link` gave `ENOENT`.

**Cause.** A lookup that waited for a decrement could reply with an outdated link count of 1. The kernel discarded that count,
but the node recorded it, and took the next removal for that of the last link. It then omitted the protection of bug 221.

**Fix.** The node records the highest count that it has given a kernel inode. If that exceeds 1, a removal reads the current one.

**Test.** `tests/regression/bug_1325_link_beside_several_unlinkers.py`. It shows the race in only some runs without the fix.

**Cost.** One more inode read for the removal of the last link of a file that has had several.
