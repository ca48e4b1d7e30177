# Snapshots: the cut, copies and retention

## The problem

Nothing reversed `rm -rf`, and an `rsync` without changes would take 56 days for a billion files. A snapshot must be one instant of 64 nodes that
share no network, cost publishing under 5%, and cost nothing while there is none.

## The options

| option | verdict |
| --- | --- |
| Epochs, copy on first write, lists of dead blocks | Chosen. A cut waits for no operation, unlike the quiescing of GPFS. |
| A vector of sequence numbers | Reading it gives no instant and preserves nothing. Enforced by CAW, it is the cut. |
| Epochs that spread with heartbeats | Nodes switch at different times, so a snapshot could have an effect without its cause. |
| Versioned entries | Leaves grow, and inodes need a second mechanism. Used only on a full volume. |
| A change log per node | One more write per commit, and browsing needs an index. |
| A trash, or clones with reference counts | A CAW per file. |
| Copies in an inode's spare sectors | A late write overwrites them (`MUTATE_COPY_TO_SPARE_SECTOR`). A CAW instead costs up to 40%. |

A prototype against 0.3.2, which freed its copies, measured a cut of 21 ms at the lab's load and 112 ms at full speed, and 4.0% more CAWs at 0.8 copies per tile.

## Decisions within the design

| question | options | chosen |
| --- | --- | --- |
| Where do older copies live? | A chain needs no read when it grows, but keeps every copy since the oldest snapshot, and a read follows all of them: 8,760 a year for a hot leaf under one held snapshot. A table in the newest copy costs one read per copy. | the table |
| What is a retention list? | Blocks of addresses need space exactly when a million unlinks meet a full volume, and so a second mechanism. Nodes inside the orphans' own inodes cost one more CAW per 39 orphans. | the inodes |
| Where does a deleted snapshot's list go? | A second release path, or the ordinary queue, which adds a grace period. The queue means that a list of changes must walk the tree if a snapshot in its range is being deleted. | the queue |
| Where is "a removal has no copy" recorded? | A flag per snapshot would have to move with each deletion. One epoch number is conservative for old bases only. | `last_unlisted_epoch` |
| How is a directory's state copied? | A separate transaction costs two CAWs per directory and epoch. An ordinary intent in place of the late one costs none. | the intent |
| How does a busy node notice a cut? | A read every 16 commits would also tax volumes without snapshots. | only while commits follow within six round trips, and every 128 before the first cut |

An earlier implementation, which was not kept, raised CAWs by 10% for tiles that scatter over old leaves. At 8.7 tiles/s per node, a checkpoint and a
retention each second are five CAWs beside 39. So copies wait for a full allocation log, and covered orphans for a full queue record.

## Measurements

`lab_load --ingest-mb 0` on the modest profile: 64 nodes publish 556 tiles/s in virtual time. Without a snapshot, a tile takes 4.5 CAWs, and the
p99 is 16.1 to 16.8 ms.

| further options | creation | CAWs per tile | p99 |
| --- | --- | --- | --- |
| `--initial-tiles 64000 --duration 80 --snapshot-period 40` | 43 and 47 ms | 4.65 (+3%) | 19.0 ms |
| `--initial-tiles 300000 --warmup 40 --snapshot-period 80`, the first 40 s | 50 ms | 4.71 (+4.7%) | 18.0 ms |
| the same, the next 40 s | | 4.64 (+3%) | 17.8 ms |

2,650 seeds passed with snapshots in each. Not measured: a cut at full speed or beside a dead node, and more than 300 unlinks on a full volume.
