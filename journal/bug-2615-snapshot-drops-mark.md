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
| Compare all files if the victim has not seen the last cut. | A seal changes the journal, and only the owner writes the backup, so the recovery compares their epochs. One read per takeover on a volume with snapshots. |

That comparison of epochs was incomplete. It missed a node that had committed something else after the cut and kept an older lock. Reading the code showed a more ordinary case:
a lock that is taken *after* the cut made no copy either, so any overwrite that a crash lost within 2 s left the hints without that file.

**Second fix.**

- Taking the write lock of a covered file makes the copy that its first commit would have made. On a full volume it sets `last_unlisted_epoch` instead.
- Each heartbeat has `min_lock_epoch`, in the slot's trailing fields. The recovery sets `last_unlisted_epoch` if that is older than the journal's epoch. A node of 0.4.0 reports 0, which is safe.
  A lock counts from before its transaction, because a heartbeat can fall between the commit and its answer.
- The hints are also incomplete while such a slot is in recovery, since the journal closes before the record changes.

An idle node takes the epoch from the catalog that it reads every lease period, so its crash no longer causes a full comparison.

**Tests.** Three in `ChangeHintsTest`, two mutants, and `backup_adds_the_mark_to_a_base_from_before_the_crash`.

**Cost.** The copy moves from the commit to the lock, and a lock without a write now makes one.

**Left open.** A mark that is stored on a full volume
still has no copy: the only alternative is to wait for space.
