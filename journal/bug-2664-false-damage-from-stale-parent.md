# Bug 2664: an unlink of a hard link reported damage on a healthy LUN

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** Beside a peer's rename, the node read beyond the LUN. Seed 2701100005500 aborted the simulator.

**Cause.** An attempt with a new leaf and an old inode has the XOR of three directories as `parent`, which the quota hook resolved before the miscompare.

**Fix.** The resolver treats an address beyond the device as a broken chain. Validating the attempt first would have cost each such unlink a round trip.

**Test.** `bug_2664_false_damage_from_stale_parent.py`. The seed passes, but other changes have altered its commands.
