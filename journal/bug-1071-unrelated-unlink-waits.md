# Bug 1071: an unrelated `unlink` waits for a blocked write

**Found by** an independent model tester, in the second fix of bug 316.

**Symptom.** While a write to `a/NAME` waited for a dead node, `unlink` of `a/b/NAME` took 14.9 s. On 653f0d1 it did not wait.

**Cause.** `WaitForBlockedFiles` looked the last component up in every directory of the path.

**Fix.** If that name is a blocked file, the helper process resolves the path's directory from the caller's root, working directory
or descriptor. The wait ends if it is another directory. The kernel's walk covers `..`, symbolic links and bind mounts.

**Cost.** 20 ms for such a call. It waits as before if the helper may not search the path. An absolute symbolic link is resolved in the
node's root directory; if a container's differs, the call can block its directory as in bug 316.

**Test.** `tests/regression/bug_1071_unrelated_unlink_waits.py`, which also covers bug 316 for each form of path.
