# Comparing, sending and receiving snapshots

## Problem

An `rsync` without changes would take 56 days for a billion files. A backup must take a time in proportion to the change, write
10,000 tiles/s in under 1 GB of memory, give archives that plain `tar` extracts, and resume after an interruption.

## Finding the changes

| option | verdict |
| --- | --- |
| A change log per node | One more write per commit. |
| Compare both trees in full | Kept as the fallback, and for non-root callers within changed directories. |
| The node derives the whole list of changes from the copies | Renames, hard links and permissions would need a second implementation for the fallback. |
| **The copies only say which names to compare** | One comparison serves both cases. A superfluous hint costs a read, and never gives a wrong answer. |

Paths are found in the older snapshot, because that contains every record with a copy. The first version treated a record that it could not find there as
damage, and compared everything. The random test showed within a few rounds that this is normal: a directory that moves into the project later is older than
the snapshot without being in it.

The design also fell back to the full comparison when a snapshot in between was deleted during the search. With hourly expiry that would hit
every long search, so the search now waits for the deletion, and reads the queues and the older lists again.

Size and modification time miss a write that restores the time, and the change time also counts each rename. A hash of the attributes and of the extents'
checksums has neither fault, and costs no read.

## Bounded memory

The comparison must pair removed with added inodes, group hard links, and sort by path and by depth. `PathGroups` does only the second. A temporary SQLite
database does all of them with a cache of 64 MiB, in a few statements. A full backup also goes through it, which costs temporary space, but gives one order of members,
and so one way to resume.

## The archive

| place for the snapshots' ids, the removals and the checksum | verdict |
| --- | --- |
| Ordinary members | `tar` extracts them into the user's tree, where their names can collide. |
| pax global headers | libarchive neither writes nor returns them. |
| **A second tar archive after the end marker** | `tar` ignores it, `tar --ignore-zeros` extracts it, and `receive` finds the trailer at a fixed distance from the end. |

Experiments with libarchive 3.6.2 and GNU tar 1.34:

- With `hdrcharset=BINARY`, GNU tar prints a warning for every member. Without it, libarchive turns the bytes `ED A0 80 ED B0 80` of a name into `F0 90 80 80`.
  So only members with a name that is not UTF-8 get that option.
- In the C locale, the reader warns about a name that is not ASCII and returns its bytes, which is what `receive` needs.
- The names of extended attributes are written with `%XX` escapes, and are not decoded when read.
- A sparse member without a call of `archive_write_data` lacks its map, and neither program can read the archive.

## Changing nothing for a bad archive

Extracting into a staging tree would read the archives once, but needs a rename per file of an incremental backup. `receive` instead reads them twice.
A checksum at the end of the second read would come after a checkpoint had recorded wrong data as done, so that read checks each 16 MiB against the first.

The record of an unfinished receive must be gone before the final snapshot, and yet survive until that exists. A marker snapshot is the only state outside the tree.

The design's read-back of received files was not built. Each block has a checksum, and `scrub` verifies those.

## Files per transaction

The client library publishes one file per transaction, 16 at a time, which gave 2,300 files/s on modest. [Groups had lost](one-transaction-publish.md#a-wrong-guess-several-files-per-transaction)
because nodes conflicted, but a restore has no competitor. So consecutive new files with attributes now share a transaction, up to 64 or 2 MiB, with one group
at a time per directory. After two attempts, for an existing name, or if its leaves need more copies than a journal can list, a group falls back to single files.

## Results

`bench/backup` on modest, three runs, a unity build without PGO, on 32 cores at a load of 90 to 500. The targets are missed there. On an idle 32-core AMD EPYC, scenes went out at 518, 484 and 407 MB/s,
and in at 305, 268 and 301. The run with tiles there exceeded its time limit of 70 s, which included the import and the verification.

| | measured | target |
| --- | --- | --- |
| send, 20,000 tiles | 7,400, 9,800 and 5,100 files/s | 10,000 |
| receive, with groups | 4,000, 4,300 and 3,700 files/s | 5,000 |
| send, 2 GB of scenes | 132, 167 and 224 MB/s | 400, for a tape drive |
| receive | 164, 221 and 212 MB/s | 400 |

The client library published the same tiles one per transaction at 2,000 files/s. The node took 100 to 145 µs of CPU per sent tile, including its polling, and 43% of that in
the kernel: a reply has at most 16,000 bytes, so a tile takes two. BLAKE2b took 1.6 s per GB, which is half of a receive of scenes. `dd` read a scene of the snapshot at 390 MB/s under the same load.
Larger replies and a parallel hash are the next steps.

The disk server's counters for 10,000 tiles in 20 directories show 2.2 reads per sent tile, and 1.04 writes and 0.54 CAWs per received one. So fewer
commands would gain little.
