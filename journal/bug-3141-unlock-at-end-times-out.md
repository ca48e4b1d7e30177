# Bug 3141: an unlock relative to `SEEK_END` that timed out had no effect

**Found by** an independent model tester of the fix of bug 2554, before its release.

**Symptom.** In an outage, such an unlock gave `ETIMEDOUT` and kept the lock. Beside a dead writer, it waited for the takeover.

**Cause.** `ResolveLockOffset` read the size as `stat` does, and returned that call's error.

**Fix.** An unlock uses the kernel's size if the node knows it to be exact, and the last known size if the query fails. Its query waits for no writer while the node holds the size key.

**Test.** `regression.3141.*`. **Cost.** None.
