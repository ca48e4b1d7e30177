# Deferred intents

**Problem.** On modest, the LUN's 20,000 CAWs/s limit the main job, and a tile took 6 or 7: three or four intents and up
to three commits. One intent suffices if the create also stores those of the `fsync` and the rename.
[deferred-intents.md](../docs/internals/deferred-intents.md) has the rules.

## Results

64 real nodes in virtual time, on modest, with data verified and a clean `fsck`. Runs are deterministic, so each cell is
one run: `lab_load --tile-rate 0 --threads 16 --ingest-mb 0 --cached-paths --warmup 2 --duration 2`. Cells are tiles/s
(CAWs per tile).

| workload | before | deferred intents alone | plus stem hash and commit wait | target |
| --- | --- | --- | --- | --- |
| names with a suffix | 3,456 (5.79) | 5,780 (3.46) | 13,270 (1.51) | 11,500 |
| `--temporary-name random` | | 5,752 (3.48) | 7,575 (2.64) | 6,500 |
| `--directories 1` | | 4,809 (4.15) | 6,151 (3.04) | 5,000 |
| `--temporary-name staging` | | 4,386 (4.56) | 4,904 (4.08); with serial renames 5,816 (3.44) | 5,000 |
| `--threads 1` | | 3,857 (5.17) | 4,624 (4.17) | 4,700: missed |
| `--old-tiles replace`, in pairs | | | 3,987 (5.02), not sustained | 3,000 |
| `--old-tiles unlink`, in pairs | | | 4,185 (4.78), not sustained | 4,000 |

The last two rows ran for 3 s after a warmup of 6 s, and reclamation freed only a quarter of their orphans meanwhile. In a
steady state an orphan takes 2.0 CAWs. The sustained rates, computed from that, are both about 3,200, which misses the second target.

A later build gave 13,444 tiles/s for the first row, 13,358 on an aged volume (`--volume-gb 100 --fill 95`), and 5,514 on slow.

An earlier prototype separated the gains, with 16 threads: 3,346 tiles/s; 4,144 with the commit wait; 4,430 with the hash;
5,425 with both; 6,859 with the inode's intent too; 11,526 with the entry's too.

**Roofline.** The floor is one CAW, on the create's leaf. Of the 1.51, commits are 0.36, directory times 0.07 and allocation
0.06. One thread cannot share its three commits, which limits it to 5,000 tiles/s. In a flat directory the kernel's lock
keeps two commits apart (6,670), and staging needs two leaves and one commit (6,670).

**Wrong predictions.** One mount on slow, unprivileged, on an overloaded 32-core machine; the builds before and after ran
at the same time, three times. Times are in seconds.

| program | before | after |
| --- | --- | --- |
| `tar x`, 150 files | 10.6, 10.5, 10.6 | 10.6, 10.3, 10.2 |
| `rsync -a`, 150 files | 26.5, 27.3, 26.1 | 26.0, 26.8, 26.0 |
| 150 `.tmp` files that are never renamed | 7.7, 8.7, 7.7 | 7.7, 8.0, 7.4 |
| 300 empty files | 11.4, 10.4, 10.2 | 11.3, 10.4, 10.3 |

c67ee85 against 6eb1039, alternated on an idle machine (`FILES=150 PARTS=wrong-predictions bench/publish-limits`, modest, as root). These include all other changes since.

| program | 6eb1039 | c67ee85 |
| --- | --- | --- |
| `rsync -a` | 4.34, 4.36, 4.29 | 4.48, 4.57, 4.58: 3 to 7% slower, not traced |
| `tar x` | 2.19, 2.18, 2.18 | 1.61, 1.67, 1.67 |
| `bench/gdal2tiles`, one run | 11.8 | 10.1 |

40,000 creates in one directory take 4.55 to 4.59 s on modest. Only 5,000 were compared, once, on 8 mounts with 1,000 CAWs/s: 11.5 s on 6eb1039 and 11.1 on 711e0e6.

## Changes to the prototype's design

| prototype | its cost | built instead |
| --- | --- | --- |
| The inode's new body is in the next block, which stays in the pool until the commit. | 4 KiB per file, 11% of a tile; two adjacent free blocks; 0.29 CAWs per tile for allocation | Sector 1 of the inode's own block. The model had rejected that, because a late write can hit the block after a peer has freed it. A mark in the inode now delays the free. The price: invariant 3 has an exception, a deleted unsynced file of a quarantined node keeps its space, some repairs need `--hosts-were-reset`, and a device that can neither fence nor drain does without. |
| The inode's intent is the record's intent. | `fchmod` cancels it. | It is a field of the body, which `fchmod` keeps. |
| The later transaction takes the intent's number. | Any conflict cancels the intent. An abort also hits older transactions. | Both numbers commit in one CAW, with separate abort horizons. |
| A rename to the stem needs a free stem. | A replacement writes the leaf twice. | The commit replaces the stem's entry. |
| A listing aborts every pending intent. | Its longest time rose from 140 to 568 ms. | See below. |
| The journal lists 60 numbers of 2 bytes, and 4 fewer orphans. | More checkpoints. | Differences in LEB128, in the same 96 bytes. A bitmap would make one long-lived intent block all later ones. |

**Listings.** Only an intent that is older than a listing can belong to a call that has already timed out, so the others
need no abort, only a read of their journal. That was expected to remove the cost, and did not. The larger cause was older:
the pause request and a sleep lay between the two passes that must agree. The longest listing in ms, for three seeds of
`--tile-rate 2400 --listers 4 --duration 5`:

| before | deferred intents | with passes back to back |
| --- | --- | --- |
| 350, 184, 237 | 428, 421, 269 | 122, 161, 148 |

**Serial renames.** The kernel runs one rename between directories per node at a time, so its commit should not wait, and
the others should wait for it. The first half alone lost 4% (4,712 tiles/s). With a wait of 16 times the queueing delay for
the others it gains 19%, and 64 times gives the same.

**A bug that seeds found.** Resolving a rename first moved the entry to the end of its leaf, so the bytes of a value
depended on the order in which outcomes were learned. The write checker reported that in 3 of 300 seeds.

## A rename in one round trip

The kernel holds the directory's lock for 7 of a tile's 9 round trips, and the queue at the busiest directory's lock sets the p99.
Three of them only read: the rename's two lookups, and its validation of the inode.

| option | verdict |
| --- | --- |
| `/proc/TID/syscall` says that a lookup belongs to a rename | Not tried: a worker thread's wakeup for every such lookup, and the simulator cannot test it. |
| Answer provisionally, as path walks do | Wrong: a negative lookup ends a `stat`. |
| No peer can know the inode without aborting the entry's intent | True of the kernel's requests, but not of `Filesystem`, whose listings return inodes. |
| **D13:** a peer decides the entry's intent before it changes the inode | Built. It needs no clock and no new field, and a peer that has looked the name up has already paid for it. |
| The aborting peer waits for a lease | Wrong: a third node sees the abort and does not wait (`MUTATE_ONLY_ABORTER_WAITS`). |
| An abort counts as pending during the lease | Lookups and listings would wait too. |
| **D14:** the aborted intent stays in the leaf during the lease | Built. Only changes of its two names wait. Replacements have no lease, or nodes that take turns at one name would wait 50 ms each time. |

Both together, in virtual time:

| | before | after |
| --- | --- | --- |
| reads per tile at peak | 11.9 | 8.9 |
| p99 at 10,000 tiles/s | 79 ms | 53 ms |
| one thread, with path walks | 4,289/s | 4,591/s |
| peak | 13,547/s | 13,698/s |

In a directory without a key the three round trips remain, because they also read its inode.

## A defect that reading found

The removal of a cancelled intent wrote the leaf as the reader had resolved it, and the reader knew the cancellation only from a
bounded cache. After an eviction, as by the listing of a large directory, the intent stayed, was pruned, and so appeared as committed.
The file then lost its entry or replaced its stem. The models have no such cache, and no seed had found it.

## Listings through mounts

The longest listing beside 2,400 tiles/s took about 400 ms through 64 mounts, but 140 in virtual time. A trace of the passes showed
that the slow ones wait for the gap after the previous pause, which they counted from their own start, however old that pause was.
And a pause took long to have an effect, because each node learned of it only from its own next change. Single runs of 10 s:

| cumulative | p99; maximum (ms) |
| --- | --- |
| before | 165; 430 |
| The lister clears the gap once it has passed, and a pass reuses unchanged cached leaves. Nodes also began to poll. | 147; 209 |
| After a pause, lookups read the directory's state too. | 105; 222 |
| 4 instead of 8 round trips for started changes, and a request every 12 instead of 32 | 90; 139 |
| Not kept: a pause after the first two passes, which stops the writers more often | 79; 159 |

A wall-clock time in the hint would save the clearing CAW, but hosts without a network share no clock.

## Rejected

| idea | why |
| --- | --- |
| A rename without new intents relies on the inode that its lookup read, which saves one round trip of nine. | Simply skipping the read gives 4,748 tiles/s instead of 4,624 with one thread, and 6,308 instead of 6,151 in a flat directory. It is safe only if that lookup belongs to the same system call, which the node cannot check and the simulator cannot test. Otherwise it publishes a file with a peer's unsynced writes. |
| A record's own CAW is the commit. | Without reservations a delayed CAW lands after the takeover, unless recovery rewrites every record that the node may have addressed, and hashed leaves cannot be announced. Its upper bound was 5,820 tiles/s, though 5,674 with one thread. |
| A plain write is the commit. | The writer and each reader need a later read of the journal: 12 round trips, and at most 8,216 tiles/s. |
| Delegating a directory to one node | Hashed names scatter, so applying its log costs up to one CAW per tile too. It needs replay, and hot directories would only add recalls. |
| Combining changes of one leaf | The kernel sends one change per directory at a time. |

## Evidence

Besides the searches in `spec/checks.txt`, 20 larger ones of up to 20 million states pass. Two more ran out of 5 GB after 34
million states without an error: the inode with a reader and a takeover, and with a reader, `fchmod` and a delayed CAW.
