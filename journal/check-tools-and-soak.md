# A second check of the operator's tools, and a soak

An independent model tester read the code of projects, quotas, backups and repairs at f502a18a, and ran the scenarios of
[tests/exploration/tools](../tests/exploration/tools/README.md) on real mounts with the disk server. The machine's load average was 200 to 400 on 32 cores, so all rates are low.

## Finds

None lost data or changed a snapshot.

| bug | result | found by |
| --- | --- | --- |
| 3640 | `quota set` and `project recount` do not return while directories keep moving into the project. | reading |
| 3641 | The rename of a large directory into a project with a quota takes more than a lease period. | a probe |
| 3642 | `send -i` and `snapshot diff` report damage for a freed directory of another project. | `churn` |
| 3643 | A running count retains deleted files although users other than root get `ENOSPC`. | reading |
| 3644 | `repair` reports damage for a healthy directory that a peer removes. | `churn` |

## The soak

`soak` ran for 30 minutes on five nodes and a volume of 1.84 GB, of which 3.5 to 7.0% were free. It passed.

| subject | count |
| --- | --- |
| faults, on three of the nodes | 18 kills, 5 pauses, 7 stalls |
| files | 70,569 published, 68,465 read, 68,415 deleted, 953 removed trees |
| tools | 38 backups, each received and compared; 74,047 files checked against the history; 13 `trim`; 9 `scrub` |
| errors on the node with a load and no faults | 10 `EDQUOT` under the small quota of the scenes, and one `ENOENT` in a tree that a peer had removed. No call took over 21 s. |
| at the end | The usages equalled those of a recount. `scrub` and `fsck --verify-data` were clean. |

| minute | 1 | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the node of the tools, MB | 106 | 218 | 251 | 266 | 280 | 281 | 286 |
| the node with a load and no faults, MB | 55 | 79 | 104 | 132 | 145 | 167 | 230 |

The first node levelled off at about 280 MB. The second had not: it grew by about 2.5 KB per file that the cluster published, and stayed below the first.
Its caches may still have been filling, so this run does not exclude a leak. [A later one](memory-in-the-soak.md) shows that they were. No node had over 88 descriptors at a sample.

## Other runs

| run | result |
| --- | --- |
| `churn`, 28 finished seeds, of which 9 had a node of release 0.4.0 | No snapshot changed, and every copy was equal. Eight seeds logged false damage; a debugger traced such a message to bug 3642, and one was bug 3644. |
| `diff`, 6 seeds | 352 diffs were exact, 241 of them with hints, beside 57 stops and crashes. |
| `interrupted-repair`, 15 seeds | 81 interrupted repairs left the same files as uninterrupted ones. |
| `backup`, begun by release 0.4.0, 4 seeds | Three passed. In the fourth, `receive` refused a copy from the earlier rounds that lacked a file, probably through bug 2608. |
| 256 projects; 256 instants with one file changed in each; 398 scheduled snapshots that were due at once; a `receive` at the limit of instants | no wrong result |
| 12 threads on three nodes fill a quota in eight ways | at most 0.7% over |
| 5,400 open files, which peers unlink, replace and remove with their trees beside snapshots and restarts, twice | All stayed readable. |

## Leads

- Two runs of `churn` reached their timeout with an earlier, slower checker. One of these seeds passed when it was repeated, and the other was not repeated.
- With 256 projects, `project create` fails for a few seconds after a `project delete`, until the snapshot of the last count is erased.
- `remove-tree NAME` in a removed working directory reports `EACCES` instead of `ENOENT`.
- Not tried: `upgrade` from earlier formats, `repair` of real damage beside a load, an interrupted repair of a full volume, and a SCSI LUN.
