# Bug 1071: an unrelated `unlink` waits for a blocked write

**Found by** an independent model tester, in the second fix of bug 316.

**Symptom.** While a write to `a/NAME` waited for a dead node, `unlink` of `a/b/NAME` took 14.9 s. On 653f0d1 it did not wait.

**Cause.** `WaitForBlockedFiles` looks the last component up in every directory of the path.

**Open.** No fix has been tried, and no test shows it. The fix of 316 stays, since that bug blocked a whole directory.
