# Check of the fixes of tree removal and quotas

An independent model tester read commits d02d54e8 to 86fc1d1f, and ran them on real mounts with the disk server. [tests/exploration/trees](../tests/exploration/trees/README.md) has the loads.

## Tree removal

No run lost a linked, moved, open or retained file, and every `fsck` was clean.

| run | result |
| --- | --- |
| Four loads of 70 s on three nodes, with about 200 trees each; three had 26 kills, pauses and restarts in all, and one used read leases and reservations | passed |
| The same with one node of release 0.4.0 | 47 open files failed the check. The 20 that were printed gave `ESTALE` on that node (bug 2434). |
| 9,000 to 21,000 trees or subdirectories in a snapshot: without a fault, with a killed remover, and begun by 0.4.0 | The snapshot was intact, and everything was freed after its deletion. |
| A queue that 0.4.0 had filled, with and without a snapshot | The node recovered. With the snapshot, a peer changed three spilled directories, and the remover was then killed. |
| 40 branches of depth 45 in a snapshot, with open files | passed; no spill was seen |
| A full volume with hard links, with and without a snapshot | passed |

## Quotas

Probes of links, renames, exchanges, unnamed files and overwrites at the limit found bugs [3160](bug-3160-buffered-writes-enter-quota.md),
[3161](bug-3161-removed-links-subtract-twice.md), [3162](bug-3162-deleted-links-fill-quota.md) and [3163](bug-3163-exchange-of-linked-directories.md).
Their fixes left [3164](bug-3164-peer-writes-enter-quota.md) and [3166](bug-3166-exchange-of-one-linked-directory.md).

## Leads

- Since the fix of 3162, `cp -al` of twice-linked files into a project with a quota and `rm -r` reach the state of bug 3121 without an operator's recount. `fsck` then warns of a wrong usage.
- A second link inside a project at its limit gives `EDQUOT` if the file is charged to another project. Release 0.4.0 allowed it.
- 9,000 `remove-tree` calls in a counted project took 190 s, and 21,000 took 98 s with 0.4.0. The machine was overloaded, so this needs a measurement.
- Not tried: damaged sectors, users other than root, more open files than a node's report holds, and a spill in a queue that only this build has filled.
