# Bug 2905: other users' changes of attributes took root's reserve

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** With only the reserve left, a user's `setxattr`, and `chmod` of files that a snapshot contains, took 4 KiB of it per file.

**Cause.** Only creations, writes and `fallocate` called `CheckRootReserve`.

**Fix.** A commit hook checks the transactions of every call that adds an attribute's block or a copy for a snapshot, apart from removals. A check at the start
of each call was rejected: it cannot know whether a snapshot covers the records, and would refuse a `chmod` or rename that needs no block.

**Test.** Case 2905.
