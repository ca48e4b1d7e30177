# Bugs 2146 and 2436: damage of a live inode, and its repair, took intact versions from snapshots

**Found by** an independent model tester, by reading the code, and later shown on real mounts.

**Symptom.** After the loss of a live inode, a snapshot's older version gave `EIO` (2436). `fsck --repair` then removed the name from the snapshot, and freed
blocks that the version used. A rebuilt tree showed holes in snapshots. A directory that `repair` had rebuilt lost its ACL in snapshots.

**Cause.** Only the record's tag led to its copies. The repair edited shared records without a copy, and took for a leak whatever no live inode or orphan owned.
The rebuild gave the attachments to an inode that no snapshot covered.

**Fix.** A node searches the orphans for a copy that names the record. `fsck --repair` copies what it changes, restores lost tags, and retains the leaked blocks
to which a copy points. The rebuild copies the attachments. See [the design](repairs-and-snapshots.md).

**Test.** `bug_2146_repair_keeps_snapshot_versions.py`, whose three cases fail on 0.4.0, and `RepairVersionsTest`.

**Cost.** A repair with snapshots and leaks reads each copy and its record again. A read of a damaged record in a snapshot can take half a lease period.
