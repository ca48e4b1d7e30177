# Publishing speed: where the time goes, and what was tried

All figures: 64 mounts on one 32-core virtual machine, flash profile, LUN in memory, z/x/y layout
unless stated. The machine shares its host, and identical runs differ by up to 20%.

## Roofline

40,000 tiles/s on 32 cores allows 800 µs of CPU per tile, for the load generator, FUSE, the node and
the disk server together.

| per tile | count |
| --- | --- |
| FUSE requests | 17, of which 9 look up the three directories of the path, three times each |
| LUN commands | 22 reads, 2.2 writes, 6 CAWs, in 19 serial round trips |
| CPU of the in-memory FUSE filesystem (76,620 tiles/s, flat) | about 420 µs |
| CPU of the baseline (15,400 tiles/s with 20% idle) | about 1,700 µs |

That leaves 380 µs for 30 commands. The disk server's own benchmark costs 17 µs per command in batches
of six and 72 µs unbatched, and a publish is a chain of dependent commands, so it batches poorly.

`perf` shows no hot spot. A quarter of the samples are in waking threads and switching to them, another
28% elsewhere in the kernel, 6% in `malloc`, and no function of the node exceeds 0.6%.

The flat layout has a second limit. The kernel holds the directory's lock across each create and
rename, which is 7 round trips and 5 requests per tile. 625 tiles/s per node needs those in 1.6 ms; a
round trip alone takes 0.3 ms on an idle machine and about 0.6 ms under load.

## Experiments

Each was a throwaway change on `4e4ebe3`, run once for 3 s with 12 threads a node (flat: 2 s, 4
threads). The unchanged code gave 12,519 early in the series, when the host was busy, and 14,919 at
its end. The first block compares with the former and the second with the latter.

| change | z/x/y | flat | verdict |
| --- | --- | --- | --- |
| none | 12,519 | 7,634 | |
| mimalloc | 12,417 | 8,081 | nothing here, though I expected 5%; adopted for streams |
| `SCHED_BATCH` for the nodes | 12,594 | 6,371 | no |
| run all ready I/O handlers before any coroutine, to batch sends | 12,436 | 7,482 | no |
| disk server with 4, 8, 32 threads instead of 16 | 11,598; 11,045; 13,795 | 5,075; 6,264; 7,330 | no |
| each node and its clients pinned to one core | 16,295 | 6,694 | a property of the test rig, not of the filesystem; not adopted |
| none | 14,919 | 8,715 | |
| directory entries trusted for 50 ms in the node | 16,682 | 9,277 | see below |
| the same, pinned | 21,805 | 10,319 | |
| directory entries trusted for 50 ms in the kernel | 20,088 | 9,968 | see below |
| mimalloc, batched handlers, pinning, `SCHED_BATCH`, 6 server threads | 18,837 | 9,682 | |

## Path lookups: by read, not by lease

The two 50 ms rows are upper bounds: they skip the read without making a directory's rename wait. I
expected them to nearly double the rate, since they remove half of the round trips. They gave 12% and
35%.

A real lease makes every `rmdir` and directory rename wait, and is wrong on a host whose clock stops,
as it does when a hypervisor pauses a guest. The kernel's version is worse: the timeout starts when the
calling thread wakes, which can be any time after the node answered. Validating the path at the last
request instead fails for `mkdir`, where the kernel answers EEXIST from the lookup alone. Lookups stay
reads.

## Changes that landed

Against the baseline, three alternating runs of each; results-against-goals.md has the candidate's figures.

| change | its own effect |
| --- | --- |
| wait one round trip for a second commit when three transactions are under way | 6.15 → 5.97 CAWs per tile at peak; modest 2,922–2,988 → 3,016–3,067 tiles/s |
| `fsync` without writes reads the journal instead of committing | 4.03 → 3.35 CAWs per create; no change in rate |
| listers leave writers 3 pause lengths, not 1.5; reclamation touches at most 5 shared groups per transaction and runs in parallel only with a backlog (measured together) | beside two listers: creates 6,052–6,515 → 11,399–11,971/s, unlinks 4,155–4,663 → 17,656–17,908/s, 7.3 → 3.4 CAWs per unlink; longest listing 180 → 214 ms |
| mimalloc | cold stream read 0.88–0.93 → 1.39–1.47 GB/s in a direct comparison; glibc returned the 128 KiB buffers to the kernel |
| XXH3 with run-time dispatch (before the baseline) | 10.5 → 57 GB/s |
| mark regions full only after a fruitless scan; reuse emptied window records; keep folds off the record being reclaimed; 8 groups per refill (measured together, 16 nodes, modest) | 24.0 → 21.9 CAWs per tile beside ingest; miscompares 1.7% → 0.7% |

The peak rate itself did not move: 15,078–16,667 before, 15,989–16,847 after.

## Second series of experiments

### The rig was part of the result

- **New memory.** A run that should have given 15,000 tiles/s gave 7,000, and `perf` put 56% of all
  samples in the kernel's page clearing. These virtual machines supply a page that has not been used
  recently at 250–500 MB/s in total; a warm one costs a hundredth of that. A LUN in memory at
  500 MB/s of tiles outruns them. `disk-server --preallocate` takes the memory first. The earlier "no
  hot spot" came from a machine that happened to be warm, and some of the earlier "busy host" runs
  were probably cold ones.
- **Scheduling groups.** `cluster up` gave each process a session, and Linux's autogroup gives each
  session the same weight. The disk server's 16 threads and the generator's 1,024 each had the share
  of one node, and a quarter of the cores idled. The processes now only get a process group.

### Variants

The commit "Experiment with path leases, batched wakeups and scheduling" has them all, and the next
one removes them. Tiles/s of 16 nodes with 16 threads each on two 8-core virtual machines, flash,
three alternating runs of 3 s on each. The first machine slowed down during its third round.

| variant | machine 1 | machine 2 | median against the reference |
| --- | --- | --- | --- |
| a session per process, as before | 4,717; 4,176; 3,150 | 4,333; 3,925; 3,968 | 0.85 |
| **reference: one session** | 5,762; 5,799; 4,300 | 4,465; 4,802; 4,771 | 1 |
| a descriptor table per generator thread | 5,012; 4,822; 4,221 | 4,150; 4,509; 3,891 | 0.91 |
| a last-in, first-out pool for coroutine frames | 5,615; 4,919; 4,192 | 4,360; 4,859; 5,243 | 1.02 |
| ignore `/dev/fuse` while three commands are in flight | 5,128; 4,299; 4,042 | 4,111; 4,189; 4,616 | 0.89 |
| a busy node sleeps 250 µs between batches | 5,151; 4,765; 4,355 | 4,605; 4,492; 4,374 | 0.95 |
| the disk server ignores arrivals until its next reply is due | 5,540; 4,402; 4,254 | 4,594; 4,136; 4,945 | 0.94 |
| 2 disk-server threads instead of 4 | 4,823; 3,376; 4,013 | 3,538; 3,668; 4,165 | 0.80 |
| directory entries trusted for 50 ms in the node | 6,353; 5,164; 6,048 | 4,748; 5,078; 4,985 | 1.07 |
| the same in the kernel | 7,985; 5,930; 6,901 | 6,224; 6,523; 5,698 | 1.33 |

| median of the six runs | reads | lease in the node | lease in the kernel |
| --- | --- | --- | --- |
| flat | 2,876 | 3,239 | 3,316 |
| one node alone | 1,174 | 1,429 | 1,828 |

Single runs: nodes at nice -10 lost 15–20% and under `SCHED_RR` 35%; the 250 µs batches cost one node
alone 15–20%. On 32 cores the reference gave about 20,500, the node's lease 22,300, the kernel's
27,000, and pinning each node and its clients to a core 24,200 (32 threads a node).

I expected batching to halve the context switches. It did not change them: there are about 32 per
tile in every variant, two per FUSE request, because the client that a reply wakes preempts the node.
Giving the node priority only makes it migrate. The first trial of ignoring `/dev/fuse` gained 25%,
and all of that was an antidote to the scheduling groups.

### The bottleneck

A tile costs about 1.45 ms of CPU: 0.35 in the load generator, 0.17 in the disk server, and the rest in
the node, of which 0.4 is user code. That code has no hot spot because it always runs on a cold cache:
the same tile takes 0.25 ms of it on a lone node and 1.2 ms on cores that idle between requests. With
the nine directory lookups removed altogether, unsafely, a tile still costs 1.15 ms against a budget
of 0.8. So no path lease reaches 40,000 on this machine, and the reasons against leases stand. A
real lease would also add its 50 ms to every `rmdir` and directory rename, which take 1 ms.

A clock-free variant was worked out on paper: let the kernel cache directories, and validate the whole
path beside the last request. `mkdir` is no obstacle there, since the kernel looks its last component
up afresh. It fails because `open(O_PATH)` of a cached directory sends no request at all, and because
`stat` of a moved directory must fail where `fstat`, the same request, must not.

### FUSE over io_uring

Built and measured in emulated guests; see fuse-io-uring.md. Its gain comes from batching, which
`/dev/fuse` can do too.

data-path.md, hot-directory.md, transaction-protocol.md and tree-walks.md have the other changes and
trade-offs since `534a59f`.

### With nodes down

The load with ingest for 40 s, with one node killed and one paused from 12 s to 34 s. The reference is
the same run's other intervals; a separate short run, as the script first had it, differs by more than
the effect.

| LUN in memory | rate during the faults against the reference | survivors' maximum in them (ms) |
| --- | --- | --- |
| 64 GB, 30 of them preallocated | 0.80; 0.95; 0.95 | 1,219; 354; 285 |
| 48 GB, all preallocated | 1.03; 1.13; 1.04 | 760; 662; 883 |
| the same on another machine, at the release | 1.02; 1.02; 0.99 | 209; 448; 695 |

The first series wrote to 58 GB and so ran into new memory; its first run had slowed down two seconds
before the fault. In the second, the slowest publishes came about 4 s and 14 s after the fault began. My
guess, not confirmed, is a wait for space: a silent node holds up reclamation, and 3 GB/s fill 48 GB before
the takeover.

### The cost of the release's fixes

Against 04221cd, z/x/y was lower in eight of nine pairs on idle machines, by 1.4 to 3.6%, with overlapping
ranges. The number of writes per tile by the nodes is the same. It was not bisected.

### Against the baseline

Three alternating runs of `534a59f` and of the version with all these changes, whose figures are in
results-against-goals.md. The baseline has no `--preallocate` and a session per process, so part of the
difference is the rig. It also met more contention from the host.

| workload | baseline | median ratio |
| --- | --- | --- |
| z/x/y, tiles/s | 13,040; 15,200; 14,509 | 1.48 |
| flat | 8,658; 9,350; 9,829 | 1.21 |
| beside ingest | 6,951; 8,145; 8,402 | 1.43 |
| modest | 2,914; 2,929; 2,915 | 1.12 |
| creates/s | 14,741; 14,925; 16,315 | 1.36 |
| unlinks/s | 26,062; 23,006; 25,940 | 1.04 |
| p99 at 10,000 tiles/s, ms | 1,079; 1,063; 461 | 0.05 |
| stream write, GB/s | 1.85; 1.34; 1.66 | 1.06 |
| stream read, GB/s | 0.86; 0.67; 0.91 | 1.50 |
