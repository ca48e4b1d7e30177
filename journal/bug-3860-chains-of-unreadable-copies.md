# Bugs 3860 and 3861: chains of copies that were unreadable

A copy lists only its predecessor if that was unreadable, and readers [follow the chain](bug-2234-unreadable-copy-blocks-changes.md).

## 3860: the simulator's check read the wrong copy

**Found by** seed 400004067 at commit c357cdb1.

**Symptom.** The check reported that a snapshot had a directory's times from the following snapshot.

**Cause.** The check was wrong. It read at most two copies, and so took the predecessor's value although that was born after the snapshot. Nodes and `fsck` read on.

**Fix.** The check continues only from the first copy of a list, and only if that was born after the snapshot. It still compares the same values, and requires each block on the way to be in use.

**Test.** `RefusedSectorTest.SnapshotCheckFollowsACopyThatWasUnreadable`.

## 3861: two transient errors broke a chain

**Found by** the model that traced that seed, by reading the reclaimer.

**Symptom.** Two copies of one record are each unreadable while the next is written. After the deletion of the first one's snapshot, the chain no longer leads to the older copies.
A node then finds a file only by its search of all orphans, which the test shows. By reading, a directory's times, a recount and `extract` have no such search.

**Cause.** The reclaimer kept a copy that is first in the list of the newest one, but followed no longer chain.

**Fix.** It follows the first entries until it has passed the copy's epoch.

**Test.** `RepairVersionsTest.TwoUnreadableCopiesLoseNoVersion`.

**Cost.** One read per further link. The reclaimer now omits all these reads if no older snapshot exists.
