# The round trips of a publish at the lab's rate

## Problem

At 556 tiles/s on 64 mounts beside 3 GB/s, the median publish took 22 ms and the p99 63 to 76, against a limit of 6 ms. One more millisecond
per command added 19 ms to the median, so a publish seemed to wait for 19 commands in sequence. The architecture page listed nine.

## The trace

A temporary patch logged every command and FUSE request of every node, with the thread or the walk that caused it. A script followed the chain of
commands backwards from each rename's reply. The load was `bench publish --depth 6 --uid 65534 --threads 4 --rate 556 --read-back concurrent`, with
ingest, for 15 s from an empty volume, on 0868e8e6. Builds loaded the machine, so the counts are reliable and the times are high. Single runs.

**The guess of 19 was wrong.** The p10, p50, p90 and p99 of the chain's length are 9, 11, 15 and 35.

| serial commands | mean | slowest 2% | of which, in the mean |
| --- | --- | --- | --- |
| a failed `open` and `mkdir`, for 11% of the tiles | 0.9 | 14.0 | |
| the walk of the `open` | 2.8 | 6.3 | leaves 1.3, a peer's journal 0.7, an unknown directory's inode 0.5, interior buckets 0.2 |
| create | 3.0 | 3.7 | the read of the directory's times 0.7, retries 0.2 |
| `fsync` | 2.1 | 2.4 | |
| the walk of the rename | 1.2 | 4.0 | |
| rename | 2.1 | 2.2 | |

| ms of the middle 40% of the tiles | in commands (their count) | waiting for a shared commit | between requests and commands |
| --- | --- | --- | --- |
| without ingest | 19.2 (11.2) | 0.9 | 8.5 |
| with ingest | 23.2 (11.2) | 2.8 | 6.5 |
| and 1 ms more per command | 38.9 (11.5) | 10.5 | 9.5 |

So the slope of 19 was 11.5 commands and the commit wait. The latency was injected after the mounts had measured their minimum, and `BatchPolicy` took it for a
queue of CAWs. The slowest 1% are mostly each node's first tile: every directory of its path cost a leaf, an inode and often a journal, in sequence.

## Each change's gain

Single runs in virtual time, with one seed. The load below reproduces the trace without ingest: 7.0 CAWs and 32 reads per tile. Nodes take no CPU time there,
and a request takes 30 µs. "Slow reads" adds `--read-jitter-ms 8`.

    lab_load --cold-directories --lazy-directories --initial-tiles 0 --warmup 0 --duration 15 --threads 4 \
      --read-tiles --old-tiles unlink --min-tiles 2780 --ingest-mb 0

| cumulative change | p50; p99, ms | with slow reads | CAWs; reads per tile |
| --- | --- | --- | --- |
| none | 13.3; 23.4 | 41.2; 136 | 7.02; 31.7 |
| an unknown directory's leaf is read beside its inode | 12.4; 20.7 | 38.2; 129 | 7.02; 31.4 |
| deferred intents answer the rename's lookups | 12.4; 20.8 | 37.0; 113 | 7.02; 28.3 |
| an idle node advances times that are not due | 12.4; 20.6 | 36.1; 118 | 7.64; 27.9 |

The median moves in steps of one round trip, so it hides the last change, which takes the median tile's create from 3.4 to 2.9 ms. That row also
includes other changes of main. The p99 with slow reads differed by up to 18 ms between variants that should be equal there.

At the peak (`--tile-rate 0 --threads 16 --warmup 1 --duration 1`), the three changes took 13,531 tiles/s with 1.48 CAWs and 14.9 reads to 13,684 with 1.46 and 11.8.
That run had the third change's rule of 4 round trips, below.

### Unknown directories

[path-walks.md](path-walks.md) had rejected the early descent, because rule W2 forbids a leaf that is older than its directory's inode. That reason does not apply to
an inode that has never changed: it has had its value and its name since `mkdir`.

| how to recognize such an inode | verdict |
| --- | --- |
| Its three times are equal. | Wrong after `chmod` and `touch`. |
| Its image is no intent. | Wrong after a rollback. |
| **Its nonce is its allocation id.** | Chosen. Exact, and release 0.4.0 takes it for a random number. |

A directory from an earlier release, or one that `tar` has given its times, still costs two round trips. The descent without the new rule gained 0.2 ms
for 2 more reads per tile, and with it 1.1 ms, in a load that deleted each tile at once.

### The rename's lookups

A peer aborts a deferred intent before it changes what that covers, and the walk reads the node's journal anyway. So that read is an exact proof for both names
and the inode, without the clock that rule D14 needs. It saves no round trip of the median, but three reads, and the second round trip after a split or a peer's change of the leaf.

**It brought [bug 701](bug-701-damaged-file-replaces-another.md) back** for one commit. The lookup had become the only read of the new inode, so a file with a
damaged inode replaced a readable one. The case `701.damaged_file_replaces_no_other` showed it. A replacing rename now reads that sector beside its intents.

### The directory's times

An intent on the times makes their late read unnecessary. But each such intent makes the next readers of that record read one more journal.

| an idle node also advances times that | p50, ms | in one directory | CAWs per tile |
| --- | --- | --- | --- |
| never | 12.4 | 12.3 | 7.02 |
| are 16 round trips old | 12.2 | 13.2 | 7.85 |
| are 4 round trips old | 11.5 | 13.4 | 8.10 |
| **it has last seen 2 s old or older** | 12.4 | 12.3 | 7.64 |

I expected the age of the times to identify a busy directory, and it does not. The chosen rule gains least, but makes no layout slower.

### Not kept: replacing committed intents by plain images

A background CAW after each rename, unlink and time change lets peers use the record without the writer's journal. It is commit 0b9f8e30.

| after the first change | p50; p99, ms | with slow reads | CAWs; reads per tile |
| --- | --- | --- | --- |
| neither | 12.4; 20.7 | 38.2; 129 | 7.02; 31.4 |
| cleanup | 11.7; 21.0 | 34.8; 119 | 9.27; 29.5 |
| early times, for creates only | 11.6; 20.7 | 36.6; 123 | 7.54; 31.4 |
| both | 11.3; 21.7 | 32.5; 117 | 10.27; 29.1 |

The runs with slow reads had a lower threshold for an idle node. Beside early times, the cleanup gains 3%, or 11% with slow reads, for 36% more CAWs. I expected a whole round trip, but the journal's read
overlaps the kernel's requests for the path. With tiles deleted at once, the cleanup also raised the p99 from 25 to 28 ms.

## What stands in the way

**The targets of 12 and 35 ms through mounts, and of 100 ms with slow reads, are not shown to be met.** The final code was not timed through 64 mounts. Virtual time gives 12.4 ms
without ingest and without CPU time, and the mounts had 22 ms where it had 13.3. So I expect them to be missed.

| obstacle | measurement or reason |
| --- | --- |
| The protocol's floor is eight round trips, not six. | The kernel looks the names up before the create and before the rename, and each answer needs a command. `PublishWalkTest` asserts 8, and 9 after a peer's change. |
| A command beside ingest takes longer than the LUN's latency. | 2.1 ms instead of 1.7 in the trace, on a loaded machine. |
| About 50 FUSE requests are serial too. | 6.5 ms in the trace; 1.5 ms in virtual time. |
| The p99 of a 15 s run is its first 83 tiles, or those that make a directory. | With slow reads, about 70 of its 118 ms pass in the failed `open` and in `mkdir`. |

Not built:

- **A rename that prepares during its walk,** which would make seven. The second body and the read of the times would go out beside the journal's read. But a local lookup or listing
  does not abort the node's own intent, so it could fall between that read and the commit, and miss a change that leaves the time as it is. Each such use would have to void the read.
- **The read of the times beside the commit.** A crash would then leave the entry without its time, which is bug 968.
