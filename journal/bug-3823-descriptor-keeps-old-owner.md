# Bug 3823: some descriptors keep the old owner after a peer's `chown`

**State:** open. It is what remains of [bug 904](bug-904-descriptor-after-peer-chown.md). **Found by** an independent model tester.

**Symptom.** The new owner's `fchmod` gives `EPERM` on a FIFO, and on a descriptor from a write-only creation or `O_TMPFILE` whose node has since rejoined. So does `chmod` of an `O_PATH` descriptor
through `/proc`. The old owner was refused on all seven kinds of descriptor that were tried, with and without a takeover.

**Cause,** by reading. The kernel compares its cached owner, and these descriptors have no key through which a peer could refresh it. A FIFO and `O_PATH` send no OPEN, and `FindOpenCreator` looks
for the creator's incarnation, which a takeover has ended.

**Test.** `tests/regression/bug_3823_descriptor_keeps_old_owner.py`, an expected failure. Release 0.4.0 fails it too.
