# Bug 2615, 2803 and 2861: snapshots and backups dropped the mark of lost writes

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** `restore` refused the live file, but copied it from a snapshot. `send` printed no notice, and the received half could
be published.

**Cause.** `GetSnapshotFields` cleared `has_lost_writes` and `writer`. Until the next write, a void lock is the only evidence of
the loss.

**Fix.** The flag is part of a version, and a copy keeps `writer`. A reader also shows the mark if the writer's journal was closed
at the cut: a cut seals only open journals, so such a journal's epoch is not later than the snapshot's. The archive has a
`comment` record, and `receive` sets the mark after its last hard link.

The first idea was to set the mark without a copy. Then a snapshot from before the crash shows it too, and `restore` refuses the
very version that repairs the file. So marking makes a copy, except on a full volume, where it must not wait.

0.4.0 clears both fields when it reads a copy, so the format stays 3. A file that 0.4.0 has marked after a snapshot, without
changing it otherwise, is marked in that snapshot too; both have the same contents. A snapshot between a crash and the takeover
shows no mark, like one of a file that is being written.

**Test.** `tests/regression/bug_2615_snapshot_drops_the_mark.py`.

**Cost.** A copy of 4 KiB when a covered file is marked, and a read of the journal for each write-locked file of a snapshot.

## The mark that appears between two snapshots

A void lock becomes a mark when its journal is closed, and no inode changes then. So if the base had the lock, the change hints omitted the file, and an incremental backup lacked the mark.

| option | verdict |
| --- | --- |
| Compare all files after every takeover. | Complete. But one crash a day among hundreds of nodes would end all incremental backups by hints. |
| Mark the victim's open files at the takeover. | The list omits what was opened since the last heartbeat, and can have 250,000 files. |
| **Compare all files if the victim has not seen the last cut.** | A seal changes the journal, and only the owner writes the backup, so the recovery compares their epochs. One read per takeover on a volume with snapshots. |

The crash of a node that has been idle since the last cut also causes one full comparison. An unmount does not.
`backup_adds_the_mark_to_a_base_from_before_the_takeover` fails without the fix.

**Left open.** The node has committed something else after the cut, and still held the older lock when it crashed. That takes a crash within 2 s of the cut, or a writable mapping
(`backup_adds_the_mark_to_a_base_from_before_the_crash`). Each heartbeat would have to report the epoch of the node's oldest lock, in a new field. A mark that is stored on a full volume
still has no copy: the only alternative is to wait for space.
