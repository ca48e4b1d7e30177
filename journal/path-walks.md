# Path walks in one round trip, without a clock

## Problem

Release 0.3.0 turned read leases off and `default_permissions` on, because bugs 209 and 207 showed that both were unsafe. The kernel then
sends a GETATTR and a LOOKUP for each component of a path, and each of them read the LUN. A publish six directories deep went from 12 round
trips to 56, and from 6 reads to 89. The lab's p99 rose from 43 to 175 ms.

Directory keys already made the answers right for as long as the node's journal is open. What was missing was a way to let one read of the
journal cover several requests. That needs to know that they belong to one system call, which FUSE does not say.

## Options

| option | result |
| --- | --- |
| Validate only at directories that a descriptor or a working directory refers to | No request reports the end of an `O_PATH` descriptor, so marks accumulate and the depth returns. One unknown caller marks its whole path. |
| Recognize a continuation by history, path or registers alone | `mkdirat(3, "a")` with `EEXIST`, a `dup2`, and the same call again look like one walk. The model's `MUTATE_GUESS_FROM_HISTORY` fails. |
| Validate at the end of the walk | A nested mount or an error ends a walk without a request. It would save no round trip, since the leaf must be read anyway. |
| Let the kernel cache entries | Saved about 15% of the node's CPU (0 to 36% in six runs, without recalls), but a recall needs the parent's kernel lock. |
| Let the kernel cache attributes too | Saved 36 to 57%, but a walk that ends at a directory then sends nothing, so it needs a clock. |
| Share journal reads between calls | No gain with 16 threads per node: 11.8 to 12.1 reads per tile, against 11.4 to 11.7. |
| Contents keys without a lease | A call still takes one round trip, and writers would wait for a dead holder's takeover. |
| A perf counter of each thread's system calls | Exact, unless root's BPF program on the tracepoints discards their events. The prototype read the node's own counter before and after each reading to notice that. This tripled the readings, and missed a program that filters by process. |
| **The counter, and a prediction of the requests from the call's paths** | Chosen. Each covers the other's gap. |

[path-walks.md](../docs/internals/path-walks.md) has the design. The prediction only has to be tight about GETATTR, because every walk starts with one.
It therefore knows which calls query their target (not `O_PATH`), which check their parent, and which lookups fail the call. A request that it misses costs
an inspection and a round trip, and never a wrong answer.

It cannot replace the look at the kernel stack for `stat`. The path can enter the mount through a symbolic link or a bind mount, so the node cannot be
sure which component is the last, and a wrong guess would return a directory's old times.

## What each change gains

Round trips of a publish, a `stat` and a read of a peer's tile, six directories deep, from the median latency on a LUN with 20 ms. Measured in the prototype.

| cumulative change | round trips | reads per publish |
| --- | --- | --- |
| none | 56; 15; 18 | 92 |
| one inspection per call, which saves a fifth of the node's CPU | unchanged | 91 |
| directory keys under one journal read | 14; 10; 6 | 10 |
| the stack check for `stat` | 14; 3; 6 | 10 |
| GETATTR reuses the call's inode | 13; 2; 5 | 9 |
| prefetch | 10; 1; 4 | 9 |
| everything except directory keys | 10; 1; 4 | 33 |

The prediction changed none of these: a publish took 204 ms and 8.5 reads, a `stat` 21 ms and 3.3 reads, and a read 82 ms and 6.1 reads (10 calls each).

| program, seconds on `modest`, in the prototype | local | 0.3.2 | with path walks |
| --- | --- | --- | --- |
| gdal2tiles | 7.0 | 56 | 18 |
| Python imports | 0.36 | 36 | 7.1 |
| `ls -lR` | 0.03 | 45 | 5.5 |
| `tar -c` | 0.03 | 3.5 | 2.5 |
| 300 SQLite queries | 0.03 | 18 | 7.9 |

## Later steps

| change | gain by itself | kept |
| --- | --- | --- |
| An `open` for reading stores its size key beside the walk's reads. | A read of a peer's tile takes 3 round trips instead of 4, and of a new one 5 instead of 6. | yes |
| A confirmed key answers without `RunCall`. | The node's µs per tile: 951, 905, 858 instead of 927, 1,081, 909. That is within the noise. | yes |
| A prefetch takes precedence over a key that is newer than the walk. | A first tile's create acquires its directory's key, which cost the rename two more round trips. From a cold start, p50 and p99 fell from 87.5 and 161 ms to 75.3 and 146. | yes |
| The lookup of an unknown directory also descends its trie. | 73.9 and 149 ms, for 9% more reads. Rule W2 forbids using that read, so the leaf is read twice. | no |

The last two rows are single runs in virtual time of `lab_load --profile slow --cold-directories --initial-tiles 64 --warmup 0 --duration 4 --threads 4
--ingest-mb 0 --read-tiles --old-tiles unlink --scratch-rate 50`.

## CPU time

`bench publish --depth 6 --threads 16 --directories 64 --duration 5s` as an unprivileged user, on two nodes on `flash`, without polling or PGO. Three alternating runs
on a 32-core virtual machine with a load of about 75, so only the ratios mean much. The first row also lacks that day's changes to the commit path.

| µs per tile | node | disk server | load generator |
| --- | --- | --- | --- |
| before | 2,462; 1,684; 1,906 | 405; 275; 313 | 395; 264; 266 |
| path walks | 1,066; 813; 882 | 128; 95; 105 | 396; 253; 329 |
| `read_leases=on` | 823; 923; 859 | 103; 107; 119 | 367; 347; 280 |
| `read_leases=on,no_default_permissions` | 544; 622; 535 | 85; 103; 89 | 191; 180; 142 |

The test rig was not changed: the disk server gains because it gets 10 reads instead of 92. Read leases no longer save CPU time.

In a profile, the event loop had 91% of the node's samples, and the workers that inspect callers 9%. Of the loop's samples, 58% were in its own code, where no
function but the clock had over 3%. Replies had 16%, mostly to wake the caller, reads of `/dev/fuse` 4%, sends to the LUN 4% and the counters 3%. So neither the counters
nor the hand-offs are the limit. The 52 requests are: the last row omits 34 of them, at about 10 µs each.

**The floor.** `ceiling_filesystem`, mounted with `default_permissions`, took 208, 183 and 199 µs per tile for 16 Python processes, at a load of about 60. That is under 4 µs per
request, so the node is 4 to 5 times above the floor. The largest step left is to answer a keyed directory's requests in the dispatcher, without libfuse and the handlers'
coroutines. It was not tried, because it would duplicate the checks that those handlers make for moved directories, link counts and renames.

## Not built

- **Kernel caching under `read_leases=on`.** The kernel starts a timeout when the caller applies the reply, which a pause can delay for any time, so the timeout cannot end with
  the lease. A cached directory would also give `stat` old times, since FUSE has one timeout for the mode and the times. Only directories with contents keys could be cached,
  and the watchdog would have to expire them as it does pages.
- **A reopen in one round trip.** The `open` would have to reuse the walk's inode. That needs a size key that was stored before the walk's read, and a record of the recalls
  between that read and the OPEN, although no handle exists yet.
- **A peer's new file in two round trips,** by reading its inode beside the peer's journal. It takes three.

`statx` in `ls -lR` takes 1.1 round trips, and `newfstatat` in Python's imports 1.2.

## Costs

- Every system call on the host takes about 0.1 µs longer, and those of a tracked thread 0.4 µs.
- Enabling the tracepoints hung a QEMU 7.2 guest under multithreaded emulation, also without Diskbound. With `-accel tcg,thread=single`, 900 repetitions ran.
  Hence `call_counters=off`, which all guests of the tests use.
- A thread takes up to five descriptors, and the usual `RLIMIT_NOFILE` of 1,024 would allow 85 threads.
- A wrong answer needs both a suppressed counter and a call that the kernel has ended early, whose next GETATTR the thread's next call then sends.

## Corrections to the prototype

- A lookup that timed out kept using its walk while the retry used it too. A timeout now ends the walk, and its prefetches are cancelled.
- Any request with an unchanged count continued the call, so a suppressed counter let `fstat` return the inode that an earlier `open` had read.
  `209.walk_with_suppressed_counter` shows that with a filter on the node's own perf events.
