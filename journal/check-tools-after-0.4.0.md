# A check of the operator's tools after 0.4.0

An independent model tester read the tools' code, tried single hypotheses on real mounts, and ran the seeded scenarios of
[tests/exploration/tools](../tests/exploration/tools/README.md). Everything used the disk server, on a heavily loaded machine.

## Finds

| bug | result | found by |
| --- | --- | --- |
| [2942](bug-2942-grow-trusts-old-group-records.md) | After a second copy of a volume to one LUN, `grow` adds the first copy's allocation records. Blocks leak, and writes time out. | reading |
| [2940](bug-2940-scrub-of-removed-tree.md) | `scrub` reports damage in a tree that `remove-tree` has freed. | reading |
| [2944](bug-2944-repair-revives-removed-tree.md) | `fsck --repair` brings such a tree's files back in `lost+found`. | reading |
| [2941](bug-2941-count-takes-moved-file.md) | A count charges a moved file of an earlier format to the wrong project. | reading |
| [2943](bug-2943-trim-without-pool-record.md) | `trim` never ends on an idle node of a fragmented volume. | `series --image version1`, seed 212 |
| [2945](bug-2945-scrub-during-upgrade.md) | `scrub` reports damage during an unfinished upgrade. | a probe |

None lost synced data.

## Scenarios

The counts are those of the seeds that passed. Commit 8fdd9007 has the first fixes of `send` and `receive` after the release.

| scenario | code | seeds that passed | counts |
| --- | --- | --- | --- |
| `series` | 0.4.0 | 25 of 25 | 22,695 changes, 218 tree removals, 276 comparisons of snapshots, 159 killed commands, 129 commands whose node was killed or evicted |
| `series` | 8fdd9007 | 25 of 25 | 22,365 changes, 233 tree removals, 283 comparisons of snapshots, 85 killed commands, 262 commands whose node was killed or evicted |
| `series`, images `version1` and `version2` | 0.4.0 | 4 of 5 (bug 2943) | 2,081 changes, 28 backups, 20 tree removals |
| `series`, both `release-*` images | 8fdd9007 | 6 of 6 | 2,872 changes, 40 backups, 28 tree removals |
| `load` | 0.4.0 | 23 of 23 | 65,764 published files, 230 faults, 156 backups, 275 killed commands |
| `load` | 8fdd9007 | 13 of 13 | 38,118 published files, 130 faults, 100 backups, 189 killed commands |

The scenarios gained checks between the runs on 0.4.0: the failures of a command's node, the slow `scrub` and the extraction of snapshots came later.
A node's failure can come after its command has ended. Runs of earlier versions of the scripts are not counted. They failed for faults of the scripts,
such as a writer that went on below the mount point of its killed node.

## Probes without a find

- `upgrade` was killed at a held compare-and-write, which was released after a second upgrade and new writes. Some runs had `fsck --repair`, `evict`, `release-quarantine`
  and `grow` in between. 21 runs passed, of which a few had finished before the selected command.
- A held UNMAP of `trim` was released after the node's unmount, crash or eviction, and after a peer had filled the volume, with and without reservations.
- `send` to a full filesystem, and `receive` at a quota and on a full volume, completed when they were repeated.
- Extreme times, device numbers, owners, names of extended attributes and a sparse file of 60 PiB survived `send`, `receive` and `restore`.
- A node used the blocks that a peer had allocated after a `grow`. Snapshots, `trim`, `scrub` and `fsck` worked on a volume that had grown from 1 TB to 40 TB.

## Leads

- `receive` keeps a descriptor for each open directory. With a hard limit of 1,024 it failed for a tree of depth 1,500, which `send` and `restore` handled. Seen once.
- At 8fdd9007, a backup of a snapshot named `receive-comparison` stopped the next `receive`, which left a snapshot `receive-comparison-…` behind. Seen once.
- By reading, a `send` that resumes after a repair or a removal on a full volume compares all files, can get another plan, and then refuses its own finished parts.
- By reading, stale records as in bug 2942 can also mislead the size that `fsck --repair` infers after the loss of the volume record.
- Not tried: a SCSI LUN, volumes of an earlier format with more than about 100 files, hosts that differ in release, and interruptions of `mkfs` and of a repair of real damage.
