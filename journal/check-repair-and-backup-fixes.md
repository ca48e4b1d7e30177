# Check of the fixes of repairs and backups after 0.4.0

An independent model tester read the changes from 73d72e92 to af34ea06, and ran these on real mounts. The scenarios are in `tests/exploration/tools`.

| run | count | result |
| --- | --- | --- |
| `backup`: unusual names, ids, times and ACLs, hard links, sockets, killed receives | 14 seeds of 10 backups | no failure |
| the same, with the volume and the first five backups from release 0.4.0 | 14 seeds | no failure |
| `repair`: damaged inodes, buckets, versions, tree nodes and attribute blocks | 84 seeds | bug 2965; nine other failures were the scenario's own |
| the same, after four repairs by release 0.4.0 | 12 seeds | no failure |
| by hand: nested projects, marked files, open writers, `--no-owner`, `scan`, `restore`, and commands of 0.4.0 that were killed | about 40 cases | bugs 2960 to 2964 |

No file in a snapshot changed or disappeared, and no copy had wrong contents. The scenario accepts `EIO` after damage, and does not compare a snapshot's directory attributes once a directory is damaged.

**Only read:** the fix of bug 2430. **Not run:** `extract`, `scrub` beside `remove-tree`, repairs beside a load or on a full volume, and a killed `fsck --repair`.

**Leads.**

- By reading, a snapshot's file that was being written gets the mark of lost writes whenever its writer's journal is unreadable later (`GetSnapshotBody`).
- A second `restore` changed an mtime below a source directory whose name has the form `.diskbound-restore-HEX`.
- If the base's root is damaged, the error of `send -i` does not suggest a full backup.
