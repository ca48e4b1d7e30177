# Bug 2906: the deletion of a snapshot made incremental backups compare all files

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** With several active nodes, `snapshot diff` across a deletion blamed a full volume or a repair. The result was right.

**Cause.** `TakeFromRetention` read a head and then its first node. If a peer took that node in between, it set `last_unlisted_epoch` before the miscompare.

**Fix.** It reads the head again, and counts the node as lost only if the head is unchanged.

**Test.** `bug_2906_snapshot_deletion_forces_full_comparison.py`.
