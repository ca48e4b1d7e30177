# The first attempt at format 2

**This design is not in the product; `format-2.md` has its replacement.** Commits ebf8bfc and ee90f4d build it, and the commit after them reverts it;
reverting that one brings it back. It passed the tests, its 17 mutants and 50,000 seeds. It is withheld because an
upgrade cannot be undone, and these are still missing:

- Crashes can still use a volume up, and the loss of a live node's journal can still make the root unreadable
  (`journal-ring.md`).
- The Spin model does not cover the ring, nobody but its author has reviewed it, and it has not run under the
  sanitizers or on LIO. One new exemption in `WriteChecker` needs that review.
- Read leases, lock delegations and the change time of a renamed file, which should share the one migration.

## Problem

Journal reuse (`journal-ring.md`) changes addresses, and leases, projects and region maps need new fields. Format 1
dropped unknown trailing bytes when it rewrote a record. A node reads the superblock once, so a version number does
not stop a process that was paused during a migration.

## Stopping a paused process of format 1

| option | verdict |
| --- | --- |
| Leave its maintenance flag set for good | Stops a join, but not a process that is past that check. It could take over new nodes, and format 1 would take a later journal in its sector for its own. |
| New type numbers for the volume record, slots, slot backups and journals | Built. The process can decode nothing through which it commits, joins or takes over. |
| New type numbers for all records | Rewrites every inode and bucket. |

The fields of those four records are the same in both formats. The tools decode either number and
`AdminVolume::EncodeImage` writes that of the volume's format, so even `fsck --repair` works on format 1. The upgrade
needs that, because it refuses a damaged slot.

The plan was to write the superblock last. But the old release tells the operator of a volume in maintenance to run
`fsck --repair`, which would take converted journals for lost ones and commit all their intents. The upgrade therefore
sets an incompatible feature bit first.

## Tests with volumes of the released binary

On the disk server, with a lease period of 4 s. In the first three, one node was killed earlier and two in the middle
of publishing, and a fourth was stopped across the upgrade and then resumed. Its write, `mkdir` and `rm` failed, and it
could not rejoin. In each, all checksums matched and `fsck --verify-data` was clean.

| volume | upgrade |
| --- | --- |
| 400 TB, without reservations; all 4 quarantines were kept | 4.1 s, of which 4 s is the wait for the lease |
| 400 TB, with reservations | 4.2 s |
| 600 MB, full, with all 24 incarnations used | 4.1 s |
| 20 GB, with all 3,000 incarnations used by 1,667 mounts that each wrote a file; 1,600 more followed the upgrade, and every fifth was killed | 4.1 s |

## Planned fields

None of these exists yet. Each has zero as its default and is appended to a record's `TrailingFields`. A feature that
older nodes must not ignore, such as a lease, is turned on only when every slot in use has a high enough
`node_version`. It also sets a bit in `incompatible_features`, which a node checks again at each join.

An intent holds a body and the range that differs, so a record that transactions change can have 236 bytes. An inode
has up to 222, with `has_lost_writes`.

| record | bytes used, of | field | bytes |
| --- | --- | --- | --- |
| inode | 222 of 236 | inode lease counter, contents lease counter | 4 + 4 |
| | | flags: mutable, immutable, append-only, has an extension record | 2 |
| | | project id | 4 |
| inode extension, a new type in sector 3 of the inode's block | 0 of 236 | a file's parent, and its name's hash | 14 + 8 |
| | | holders of tokens and delegations, the time of a move to the trash | the rest |
| region | 6 of 236 | one bit per group, for the 512 that `mkfs` allows | 64 |
| volume record | 14 of 472 | pointer to the project table | 14 |
| slot | about 400 of 472 | cache and latency counters | up to 64 |

A linked regular file can also keep its parent in `Inode::parent`, which only pinned orphans use. An unlink must then
clear it, because `IsPinned` tests that field. Lists without a count, such as leaf buckets and orphan queues, have no
trailing fields. A change to those takes a new type number, and a bucket converts when it is next written.

## A rename time in the entry

Not built. It takes 8 bytes per entry in a new bucket type. The hard part is `fstat`, which has only the inode: a
descriptor that another node opened before the rename cannot find the new entry. One way is for a node to remember
through which entry it found an inode, to read that entry with the inode, and to advance the inode's own time if the
entry is gone. That needs the kernel's lookup counts below `Filesystem`.
