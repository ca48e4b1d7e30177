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
