# Round trips and commands in a hot directory

## Problem

The kernel runs one create, unlink or rename per directory and mount at a time, so a node's rate there
is set by the serial round trips of those operations. The floor is 3 for a create or an unlink (lookup,
intents, commit) and 7 for a flat publish. Nobody had counted the real number while 64 nodes fill one
directory.

## Method

The commit "Experiment with a one-round-trip commit, group commit and fan-out" has a switch for each
row and column of the tables below, and `tests/directory_round_trips.cc`. That program runs 64 real nodes in
virtual time, with a constant latency and a mutex for the kernel's lock, on 40,000 files or 20,000
tiles. Its counts are free of noise, but it has no CPU cost.

The timings are through FUSE with 64 mounts, on a 32-core virtual machine with the LUN in memory.
Other builds and tests ran on it throughout, and identical runs differ by up to 40%. The counts of
commands are reliable; a difference in rate under about 15% is not.

## What the round trips were

A create took 4.89. Of the 1.89 above the floor, 0.78 read the journal of the leaf's last writer, 0.17
read the leaf again after that, and 0.59 followed a peer's split. Conflicts and waiting for the journal
took most of the rest. The parent's validation and the directory's times cost a command each, but no
round trip.

Each row has one change alone, in virtual time.

| change | create: round trips, CAWs | unlink: round trips | flat tile: round trips, CAWs |
| --- | --- | --- | --- |
| none | 4.89, 3.33 | 3.71 | 11.72, 7.46 |
| read 32 adjacent journals with one command | 4.12, 3.27 | 3.26 | 10.25, 7.44 |
| read a bucket's 7 siblings with it, from depth 2 | 4.52, 3.30 | 3.72 | 11.76, 7.46 |
| create unlocked after 32 creates without a write | 4.76, 2.10 | 3.74 | 11.72, 7.46 |
| split at the first collision, from depth 2 to 3 | 4.80, 3.32 | 3.72 | 11.17, 7.21 |
| other commits wait for a directory change that has begun | 4.77, 3.28 | 3.69 | 11.90, 7.41 |
| all five | 3.60, 2.09 | 3.23 | 8.74, 6.88 |
| all five, and commits wait for the next of a series of changes | not run | not run | 8.63, 6.31 |

The figure is the time of the slowest node. For a flat tile that hides the gain of the siblings: its
mean fell by 0.48 round trips.

Through FUSE, on flash, alternately:

| workload | none | all five |
| --- | --- | --- |
| `hot-directory`, creates/s | 13,545; 15,947; 16,476 | 14,872; 19,316; 18,563 |
| unlinks/s | 21,838; 24,222; 25,854 | 19,865; 27,240; 25,585 |
| `publish --layout flat`, 3 s | 12,041; 10,716; 8,392; 7,035 | 11,380 (under `perf`); 13,069; 8,650; 8,582 |
| `publish --threads 16`, 2 s | 10,372; 10,718; 12,061 | 8,112; 11,133; 11,337 |
| reads and CAWs per create | 6.6, 3.3 | 5.5, 2.1 |
| reads and CAWs per z/x/y tile | 24.2, 6.26–6.44 | 22.4–23.0, 6.00–6.20 |

The sixth change took a flat tile from 7.09 to 6.37 CAWs on flash (in its first form, without the test
for a series), and from 2,692 to 2,914 tiles/s on modest; one run each.

## Costs

- A create reads 9.5 KB instead of 2.4 KB, and a flat tile 29 KB instead of 7 KB.
- An `fsync` beside queued directory changes takes 3.6 round trips instead of 2. One node alone with 16
  threads publishes 904; 1,078; 1,038 tiles/s with both waits and 1,072; 1,146; 1,070 without. I kept
  them because arrays are limited by CAWs. The wait for a change that has not begun needs four overlaps
  in a row, so that a light load rarely pays it.
- The first write after 32 empty files takes the lock in a transaction of its own.

## What did not help

- Groups of 16 or 64 journals: 3.71 and 3.55 round trips per create, against 3.62 for 32. 64 adds a
  fifth to the bytes.
- Dropping a cached leaf when a read finds it pending, and keeping the age of a cached journal across a
  refresh: at most 0.03 round trips each.
- Splitting on collisions down to depth 4 as well: 8.82 per tile against 8.66.
- Waiting only after a commit that overlapped the flush, or with at most 16 round trips between the four
  overlaps: no effect. My guess is that four creates alternate with four renames, and only the
  creates overlap a flush.

## Group commit and fan-out

With the five changes, three runs each on flash. The publishing runs take 1.2 s (flat) and 2 s. The
modest runs are single, of 6,000 files or at most 1.5 s, so they weigh a directory's first splits
heavily. One node alone ran for 0.6 s or 400 files.

| workload | as built | no group commit | fan-out 64 | one round trip (unsafe) |
| --- | --- | --- | --- | --- |
| z/x/y, tiles/s | 8,112; 11,133; 11,337 | 9,233; 9,622; 9,398 | 10,701; 11,578; 13,537 | 10,566; 9,927; 13,377 |
| its CAWs per tile | 6.00–6.20 | 7.40–7.46 | 6.46–6.51 | 6.26–6.39 |
| flat, tiles/s | 7,873; 11,784; 11,204 | 9,047; 10,804; 9,668 | 9,875; 10,993; 13,542 | 10,471; 11,510; 12,063 |
| creates/s | 14,872; 19,316; 18,563 | 17,357; 17,617; 19,513 | 18,032; 20,540; 21,010 | 20,679; 20,379; 20,909 |
| unlinks/s | 19,865; 27,240; 25,585 | 24,968; 25,214; 26,745 | 25,966; 26,275; 30,673 | 29,164; 29,658; 29,625 |
| one node, z/x/y | 994; 1,125; 780 | 761; 778; 746 | 1,101; 1,046; 1,012 | 1,209; 1,295; 1,187 |
| one node, creates/s | 424; 460; 412 | 468; 470; 404 | 446; 445; 407 | 551; 518; 536 |
| modest, z/x/y | 2,655 | 2,201 | 2,332 | 2,446 |
| modest, flat | 2,470 | 2,498 | 2,220 | 2,329 |
| modest, creates/s; unlinks/s | 6,258; 5,380 | 6,102; 5,385 | 6,334; 4,118 | 6,105; 5,253 |
| round trips: create, unlink, flat tile | 3.60, 3.23, 8.74 | 3.60, 3.28, 8.54 | 3.42, 3.26, 8.58 | 2.73, 2.26, 6.86 |

**Group commit stays.** Without it, a z/x/y tile takes 1.3 more CAWs, modest loses a sixth, and one
node is limited by the serial CAWs on its journal.

**The fan-out stays 8.** The experiment splits two levels at once, so it writes 9 blocks where a native
format would write 8 with one command. It saves 5% of a create's round trips, and its flash runs were
faster, by less than the noise. But a split costs 36 KB, an emptied directory takes more merges, and
modest loses 10% to 23% on everything but creates.

transaction-protocol.md discusses the commit in one round trip.

## What is left

With everything, on flash: 11,865; 12,294; 12,745 flat tiles/s at 6.41 CAWs; 20,584 creates/s and 27,245
unlinks/s (one run), or with `--threads 4` 28,314; 31,151 and 32,138; 34,177.

`bench hot-directory` runs one thread per node, so a create also waits for the lookup of the directory,
for `fsync` and for `close`: 5.6 round trips and 6 FUSE requests. 40,000 creates/s would need them in
1.6 ms, and one node alone on the machine takes 2.2 ms. A flat tile cannot go below 6 CAWs: it has four
intents, and two commits that the kernel's lock keeps apart.
