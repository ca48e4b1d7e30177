# Bug 2906: the deletion of a snapshot makes incremental backups compare all files

- **State.** Open.
- **Found by.** An independent model tester, in release 0.4.0.
- **Symptom.** Several nodes are active while a snapshot is deleted. Then `snapshot diff` across that time, also of another project, compares all files. Its notice blames "a removal on a full volume or a repair", although the volume is almost empty. The result is right. The case showed it in 4 of 4 runs, with six nodes and jitter on reads. A load on four nodes showed the same notice without any fault. `send -i` uses the same hints, and a schedule deletes a snapshot every hour.
- **Promise.** An incremental backup takes a time in proportion to the changes, except for three listed causes (docs/manual/backup.md, Limits).
- **Cause.** From reading: `TakeFromRetention` (node/versions/retention_list.cc) reads a list's head, and then its first node. If a peer takes that node in between, it looks like damage. `RecordUnlistedChange` then sets `last_unlisted_epoch` for the whole volume, before the commit's miscompare shows that the head was stale.
- **Proposed fix.** Read the head again after an invalid node, and restart the attempt if it has changed. Record the unlisted change only otherwise.
- **Test.** `tests/regression/bug_2906_snapshot_deletion_forces_full_comparison.py` is an intermittent expected failure. It passes with `--control`, which uses one node.
