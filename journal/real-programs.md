# Round trips of real programs

`strace -T` on a LUN with 4 or 20 ms of latency shows each call's round trips, even on an overloaded machine. All figures are
single runs.

| cause | change | round trips |
| --- | --- | --- |
| The holder of a write lock had no readahead. | It has. | reads of `gdaladdo`: 152 to 12; of ENVI, with the next change: 228 to 53 |
| Each return to a sealed chunk committed. | After the first, small writes stay in memory. | writes of MBTiles: 660 to 531, much less than expected |
| The cause of that: every commit turned rewritten pages into extents that had to be read again. | A buffer that has been read caches what it writes. | reads of MBTiles, with contents keys: 776 to 223 |
| A change of a lock list read the inode and the list. | It uses the list that it wrote last. | locks of a GeoPackage: 399 to 255 |
| A delegation took 24 grants. | It takes 6. | 300 queries: 36 transactions to 9 |
| Random reads loaded one extent at a time. | After one seek per 512 KiB, a file of up to 32 MiB is prefetched. | 64 seeks in 8 MiB: under 30 in virtual time. On mounts, noise hid any gain. |
| `futimens` read the inode, committed the writes, and then committed the time. | One commit. | `tar -x`: 8 per file to 5 |

The cached lock list first broke locking on a full volume: an attempt on an outdated list moved a block of the lock reserve into
the pool. It is not used there.

## Archives

Milliseconds per file on modest, from `bench/programs`, with both versions running at once under a load average of 100.

| | tar | unzip | rsync | cp -a | Zarr | rm -rf |
| --- | --- | --- | --- | --- | --- | --- |
| 6eb1039 | 12.7 | 61.3 | 31.5 | 20.5 | 55.8 | 4.6 |
| now | 7.6 | 26.9 | 34.7 | 16.1 | 24.6 | 5.1 |

The goal of 3 times is missed. rsync makes six changes per file, each durable when it returns, and `rm` a lookup and a commit.

| option | verdict |
| --- | --- |
| Buffer `fchmod` and `futimens` like writes | Rejected: it weakens the first guarantee. A prototype gained 1.8 times for tar and 1.1 for unzip and rsync. |
| Commit the writes with `fchmod` too | Built, and included in unzip's figure above, where it saved 2 of 16 round trips. Withdrawn: it takes the path of rule D12 away from its tests. |
| Change attributes by one plain CAW | Rejected: it could land after the node's takeover. |

## After the path walks

A trace of each program on a LUN with 10 ms (`bench/programs --round-trips`) showed that programs which only read were already near one round trip per
call. The waste was in locks, links and rewrites. The disk server's trace then showed the commands of each call.

| call | commands before, in order | change | round trips |
| --- | --- | --- | --- |
| lock; unlock | inode or bitmap, intent, commit, inode for the kernel's size | Delegations no longer need a read lease. A grant reads the journal, and only the first refreshes the size. | 4; 3 to 1; 0, from the seventh |
| `link` | the walk twice, the source three times, then the transaction | The kernel checks the source after both paths, which the prediction lacked. A source without a write lock is checked in the transaction. | 9 to 5, one of them for the directory's times |
| `open` with `O_RDWR` or `O_WRONLY` | walk, key, inode | The walk stores the key, as it did for `O_RDONLY`. | 3 to 2, by reading the code |
| `open` within a second of a `close` | walk, inode | The OPEN uses the walk's inode if the key was stored before that read and no recall of its row has followed. | 2 to 1 |
| first `write` after an `fsync` | intent, commit, key row for pages, key row for sizes | One read of the row, beside the commit. | 4 to 2 |
| `flistxattr` | inode, and its validation | One read if the inode has no list. | 2 to 1, by reading the code |
| `read` of several MiB | the inode for each MiB | Later parts use the first one's version, with readahead. | one per call, by reading the code |

| program, round trips | calls | before | after |
| --- | --- | --- | --- |
| 300 SQLite queries | 2,727 | 3.5 per `fcntl` | 0.5 per `fcntl`; 2,172 in all |
| 50 SQLite commits | 1,242 | 3,715 | 2,071 |
| GeoPackage, in `fcntl` | 250 | 927 | 470 |
| gdal2tiles | 5,329 | 7,127 | 6,517 |
| imports | 2,559 | 3,318 | 3,018 |
| `rsync` in, in `openat` | 613 | 1,443 | 1,291 |

These are single runs on a machine with a load of 50 to 90. CPU waits add to the counts, by up to a tenth at that load and several times at 200.

**What delegations cost.** A peer's conflicting request waits for a recall, and for a takeover if the holder has failed, even if it is non-blocking. Without
a read lease, a delegation therefore ends after an idle second, so only a node that fails inside a loop of locks delays its peers. It would usually have
held a lock then anyway. The simulator's checker now accepts a lock query that times out for this reason without read leases too, but only after
a fault within that time.

**The early read of the key row** must follow the commit checks, and not run beside them. Otherwise a holder of a contents key could store its page key after
that read, open the file from its cache, and release the contents key before the check for it.

**`SlowAppenderKeepsTheLockFromItsOpenToItsWrite` is sensitive to any change of timing.** Its longest write, whose limit is 20 round trips, took 22 to 41 with three
conditions for the early read. After the merge of snapshots, it took 23 without that read too. In the one run that was traced, the longest was the slow node's first write, and later ones took 7 to 9.
The first open precedes all claims, so it takes no lock, and its write queues ([bug 2101](bug-2101-seed-dependent-tests.md)). A file's first append makes no early read, since logs usually have holders.

**`st_blksize`** is 512 KiB for files from 16 MiB on, so `cat` and `cp` out of the volume send a quarter of the reads. Python's buffered reader then transfers four times as
much after each seek. 1 MiB would be split at most alignments, and would make a read after a write commit. glibc's `fread`, and so GDAL, uses 8 KiB in any case.

## Costs against 0.3.2

`measure_costs.py` found no pattern with more round trips, reads or CAWs than 019e9747, beyond its noise. Plain writes rose by one per publish or first open, and
by three per turn in a shared log or counter. They replace CAWs of key lists and inodes.

## Missed targets

[The manual](../docs/manual/performance.md#programs-on-modest) has later times. At 71f2cd3d, their geometric mean is 1.7 times faster than 0.3.2, against a target of 5, and 2.0 times the
floor. No design without a clock can meet that target: the floor itself is only 3.4 times faster. Of the writers, only conda is 5 times faster (6.9). unzip gains 3.5,
Zarr 3.1, git clone 2.8, `tar -x` 1.9, rsync 1.8, `cp -a` 1.6 and `rm` 1.4. Two results are unexplained: read leases slow rsync, conda and `rm` by 40%, and ENVI, Shapefile and
rasterio send fewer commands than in 0.3.2 but are about 4% slower, on a busier machine. ACLs have doubled the calls of `ls -l`, which now asks for each file's.

| target | profile | what it would take |
| --- | --- | --- |
| `tar -x`, `cp -a`, unzip, rsync and Zarr, 5 times faster | A create takes 4 round trips: lookup, intents, directory times, commit. Each `fchmod`, `futimens` and `close` takes 2, and one more by path. rsync makes six changes per file. | Buffering attribute changes, which weakens the first guarantee. Answering the lookup of a create from the cache was considered and not built: the kernel would refuse calls on unconfirmed permissions. |
| `rm -rf`, 5 times faster | 4 per file, like a create. | At most 3 without that lookup. |
| mapproxy-seed, 3 times local | 21 times. About 50 round trips per tile, 30 of them for a lock file that it creates, locks, writes, truncates, unlinks and closes. `ftruncate` takes 7: two reads, two commits and a push. | One commit for the writes and the truncation would save 2. Not built, because a failed hole punch discards the buffer. |
| gdal2tiles, twice local | 2.6 times. Almost half of its round trips are 8 KiB reads of the scene. | Read leases. |
| a first lock in 1 | Its list is a block, so it takes an inode read, a commit and a refresh. | A lock in the inode's own sector, and still 2. |
| one stream at 2.5 GB/s | FUSE sends at most 1 MiB per request, and each `read` call takes a round trip, so `dd bs=1M` cannot pass 1 GB/s at 1 ms. `cp` within the volume and `sendfile` move 64 or 128 KiB per round trip. | Recognizing the parts of one `sendfile` by the call counter. Not tried. |
| rewrites | `open` with `O_TRUNC` of an existing file took 14 before the early read, and releases the write lock that the first write takes again. A commit that frees blocks first reads their bitmap. | Keeping that lock would mark the file as having lost writes after a crash. A cached bitmap would miscompare whenever peers free into the group. |
