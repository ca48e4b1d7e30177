# Format 2: one version number, backups, and an offline upgrade

## Problem

Keys need a table on the LUN, and a node that ignores them gives wrong answers, so old processes must be excluded. A
node reads the superblock once, and can be paused for any time. Separately, one unreadable sector could stop a volume: a
closed journal (the root gave `EIO`), the volume record or sector 0 (no mount, `status` or `evict`).

## The first attempt

`format-2-first-attempt.md` and `journal-ring.md` describe it. A review with real binaries and Spin found seven bugs.

| bug | test that now covers it |
| --- | --- |
| One bad sector or a full thin pool left a volume that neither release mounts. | `SkipsARefusedSectorThatMayWorkAgainLater`, `FullThinPoolLeavesAVolumeThatOneReleaseMounts` |
| The upgrade cleared the flag of an interrupted repair, and nodes overwrote a file. | `KeepsTheFlagOfAnInterruptedRepair` |
| Feature bits were checked after a join's recovery had committed. | `NodeThatIsPausedAtAnyWriteCommitsNothingAfterwards` |
| A join replaced the last good copy of an outcome by a stale one. | `EarlierJournalDoesNotReplaceItsBackup`, `BackupDoesNotReplaceALaterJournal` |
| A killed upgrade's delayed superblock CAW landed during the next one. | `DelayedSuperblockWriteDuringTheNextUpgradeIsHarmless` |
| `fsck` lost a worker thread's findings about journals. | `IsReportedAndRepairedByWorkerThreads/JournalOfIntent` |
| An aborted intent became committed. | `AbortedUnlinkStaysAborted...`, `RepairKeepsAnAbortThatOnlyAnOpenBackupShows` |

## Journals

| | ring with archives | one backup per journal (built) |
| --- | --- | --- |
| lines in the prototypes: journals; upgrade | 915; 570 | 160; 360 |
| lost journal of an unmounted or idle node | readable | readable |
| of a node killed just after a commit | `EIO` | `EIO` |
| limit on 400 TB | 133 million crashes | 16 million incarnations |

With 64 daily restarts the ring would first wrap after 114 years. A backup is a value that the journal has had, so it is
as right as a cached journal, and needs no new reasoning. Backups end when half of the table is used, so `mkfs` now
gives small volumes 16,384 to 262,144 journals instead of 8,192.

The prototype's repair ignored an open backup and committed everything, including transactions that the backup showed
as aborted and that nodes had acted on. The repair now keeps those aborts.

## Excluding old processes

Measured with 3cc2a31 and 6eb1039. Each row adds to the previous one.

| the upgrade | a mounted node resumes | a node resumes before creating its journal |
| --- | --- | --- |
| sets a superblock bit as ext4 does, takes over slots, closes journals | rejoins and commits | commits |
| changes the volume record's type | no commit | commits a recovery |
| changes the types of slots, their backups and journals (built) | no commit | no commit |

Later versions need only the three rules of `spec/format_gate.pml`. One increasing version won over feature flags
because a node then has one format. The cost is unmounting every node for such a release.

## The key table on an upgraded volume

It needs 32 sectors per slot: 8,192 by default, which is the whole journal table of a default volume under 4 GB.

| option | verdict |
| --- | --- |
| Blocks of the data area | A full volume has none. |
| The areas of the last 5% of the slots | A volume with 64 slots would lose 4 nodes. |
| Compact the slot areas | Moves intents and pin lists, whose addresses are in checksums and inodes. |
| Fewer rows | Still fails on a nearly exhausted volume, and takes half of a small one's remaining mounts. |
| The padding and the last journals | Built, if it takes at most a quarter of the unused journals: by default, from about 17 GB. One read per row. |
| 32 of each slot's 64 open file lists | Built for all other volumes. A row takes one concurrent read per 32 slots, and a node pins orphans from about 2,500 open files instead of 5,000. An old node writes no list that it cannot decode. |

## Bad sectors during the upgrade

The prototype refused to upgrade after any refused sector, and only tools knew the old type numbers. Skipping a sector
then had a cost: a journal that became readable again would have been damage for nodes, but not for `fsck`. Decoding both
numbers in `DecodeRecord` removed that case and a second decoder. The new numbers exist to stop old readers, not new ones.

Two cases still refuse, and leave the old format:

- The journal of a node that has not left cannot be closed, so the node could commit if the sector recovers. The
  operator resets that host and passes `--hosts-were-reset`.
- Sector 0 is readable but refuses writes. An old `fsck --repair` would accept it and replace every converted journal.

The upgrade preempts no node's key. The first mount's recovery would find it gone, and could not free that pool.

## The volume record's backup

| option | verdict |
| --- | --- |
| A constant copy, and a scan of the journal table for the next number | A corrupt journal looks unused. Its reuse would abort committed intents. |
| Require a CAW on both copies | Then either sector stops joins. |
| CAW the record, or the backup if that is damaged; then advance the backup (built) | One more CAW per join. Hosts can disagree about the damage, so the journal's creation decides between two takers of a number. |

Nodes use the superblock's copy only if sector 0 is unreadable or has an earlier version. Other contents there may be a
partition table or a filesystem that has replaced the volume.

## Failing each fixed sector and block in turn

| unreadable | effect | now |
| --- | --- | --- |
| a block of 8 pool records | A write failed with `EIO`: a refill was retried once, and each attempt found one bad record. | It is retried while it finds more. |
| the sectors of uninitialized groups | In 8 of 24 seeds the node rejoined until its call timed out, because it placed intents there that it could not roll back. | It places none. |
| a node's own key sector | Calls on the files of that row fail with `EIO` on that node. | Unchanged. |
