# Repairs that keep snapshots and quotas right

Release 0.4.0 had thirteen bugs with two causes. Repairs moved entries without updating inodes, and `fsck --repair` ignored versions. The fixes had to cover
the volumes that 0.4.0 had repaired, and should stay in format 3.

## Wrong parents

| option | result |
| --- | --- |
| A permanent mark on the replaced directory | Kept, for subdirectories that are unreadable during a rebuild. Alone, it leaves quotas wrong and misses salvaged and isolated files, and 0.4.0 has not set it. |
| Correct the files after the exchange | Not built: a crash in between leaves wrong parents. |
| Correct them in the transaction of their leaf | Kept. A rebuild of 2,000 files takes 3,887 CAWs instead of 1,761. |
| Remember at each lookup whether the parent is wrong | Not built: an eviction or a peer's later repair defeats it. |
| Confirm the parent in its leaf, once per epoch | Kept. It also protects a volume of 0.4.0 before any `fsck`. |

The first version confirmed a parent only if another project had a snapshot. That was safe, but bug 2903 needs the confirmation for the hints too. A leaf that a lookup
has read in this epoch now counts, so 1,000 first overwrites send at most 3.4% more reads (12,521 against 12,107, in one run each).

The successor waits in `lost+found`, so charging the moves would have let the volume's quota stop a rebuild halfway. They are uncharged, and a recount follows.

`fsck` first reported the stale parent of an isolated file. An existing test showed that nodes leave that state by design, so it is exempt.

## Versions in `fsck --repair`

| option | result |
| --- | --- |
| Refuse a base from before a repair, by a new field of the epoch record | Not built: a node of 0.4.0 drops the field at its next cut, each repair would force a full backup, and snapshots would still change. |
| Walk each snapshot | Not built: up to 256 walks of the whole tree. An unchanged directory can have changed descendants, so nothing can be pruned. |
| Retain every leaked block while snapshots exist | Not built: one held snapshot would keep a repair from freeing anything. |
| Copy before each change, and scan the copies before freeing leaks | Kept. It takes one pass over the copies. |

A lost value gets a copy with an empty body, which carries the list of older copies, and which 0.4.0 also reads as damage. A seal in its place would have read as an
empty leaf there. A lost directory inode gets a substitute instead, since `EIO` would hide its whole tree.

Each new orphan joins a retention list at once, so the lists are repaired in a stage of their own before the tree.

`fsck` without `--repair` does not report a tag whose copy is missing. That is normal after a snapshot's deletion, and no repair could end the report. `scrub` of
`.snapshots` walks the snapshots.

## Checks

`RepairSequenceTest` passed 480 seeds. Its first failures were stale hashes of a file that was isolated within `lost+found`, and usages that were too low with hard links.
The latter also occurred without any damage, so seeds with hard links check only the snapshots. The simulator's own seeds do not repair: their model of the namespace
cannot follow a rebuild's new inode.

A volume that 0.4.0 had rebuilt kept a new snapshot right, was corrected by `fsck --repair`, and was then clean and readable for 0.4.0.
