# The independent check

## Problem

The simulator and the code come from the same reading of the requirements, and the simulator stops at
`Filesystem`. The check was written without changing product code: a Spin model (`spec/`), a review
against the promises, and recorded histories from real mounts (`tests/history/`, whose README lists
the promises).

## Options

| question | option | verdict |
| --- | --- | --- |
| checker | Porcupine or Knossos | neither is in Debian 12 or conda-forge |
| | **own search**, compared with enumeration on 1,500 random histories and given planted violations | chosen |
| order across machines | wall clocks | unsound under clock steps |
| | monotonic clocks with measured offsets | needs a bound on drift |
| | **one collector that acknowledges each invocation** | chosen; no assumption, but blind to staleness shorter than a round trip (2 ms between machines) |
| search order | depth first | more than 3 million configurations on one key after 1,000 crashes, because each crash leaves calls that may take effect at any time |
| | **best first, late effects last** | decides the same histories in under a minute, and finds the same 45 violations in a bad one |

## Findings

The model found no flaw in the protocol: 11 exhaustive configurations of 0.5 to 9 million states
pass, and each of 19 mutations gives a counterexample. Three concurrent transactions with a lister
did not finish in 4 GiB (25 million states), so that configuration runs them in sequence.

| finding | found by | outcome |
| --- | --- | --- |
| `rename(a, b)` succeeded on both nodes in 552 of 2,000 races. The kernel looked up `a` before the peer's rename and `b` after it, saw one inode, and returned 0 without a request. | predicted in review, shown by `names` | fixed |
| A node crashed within seconds of any load while folding its ledger. | first run; the review had read that code and missed it | fixed |
| After a takeover, `producer > tmp; mv tmp final` published a truncated file if the error of `close` was ignored. | review | fixed |
| That fix reported the loss once, inside the rename's transaction, so a conflict and a retry swallowed it. | scenario with a busy directory | fixed |
| `pwritev2(RWF_APPEND)` overwrites other nodes' appends, because FUSE does not pass the flag. | `overwrite` | documented; the workload now uses `O_APPEND` |
| A listing compared stamps, and a cached rolled-back image had stamp 0. | review | fixed |
| One lost heartbeat could evict a healthy node. | review | fixed |
| A node that had not noticed its takeover reported its released window as damage. | review | fixed |
| A second host under one node name readmits the first one's writes on the disk server. | review | documented |
| Two mounts that start together under one name can leave the winner with an unregistered key. | review | not reproduced or tested |
| A directory's time and entries may appear in either order; a peer's `fsync` cannot report a dead node's lost writes. | review | documented |

Mistakes in the tests themselves:

- A child process closes the descriptors that it inherits, and each `close` sends FLUSH. That hung a
  test on a paused node, and would have flushed the "unflushed" writes of three others.
- `rm -rf` against `mkdir -p` can print "Is a directory". It does so on tmpfs too, so the test
  accepts it.

As a control, the recorder ran on tmpfs. The checker accepted the name and rename workloads, and
rejected reads concurrent with writes, which Linux does not make atomic there.

## Results

Separate machines: 16 nodes of one core, a disk server of four cores with `--data-directory`, and a
collector, 2 ms apart, with a lease period of 4 s. Each run had three cut-offs (one of them one-way,
one of half the nodes), two node pauses, a disk-server pause, clock steps of +2 h and -3 h and back,
two power losses of nodes and two of the disk server. `fsck --verify-data` was clean after every run,
with nothing in quarantine.

| commit | fencing | operations | violations |
| --- | --- | --- | --- |
| 8543b00 | three commands | 233,030 | 45, all explained by the rename bug |
| 8543b00 | reservations | 830,826 | 124, likewise |
| 781480a | three commands | 230,548 | 0 |
| 781480a | reservations | 226,431 | 0 |

One machine of 32 cores, shared with other work at a load average of 60 to 130, at 781480a:

| `run_history.py` | three commands | `--reservations` |
| --- | --- | --- |
| `--nodes 8 --rounds 3 --size 3G` | 65,913 operations, 0 violations | 63,445, 0 |
| `--rounds 0 --crashes 1000` | 212,000, 0; inodes exact, no quarantine | 226,126, 0; the same |

`measure_takeover.py --profile flash --memory` (16 nodes, 32 clients, lease period 20 s), one run at
929f1c4 and one at 781480a. At about 3,000 publishes/s the busy machine set the rate, so this is not
the volume's peak load.

| | three commands | `--reservations` |
| --- | --- | --- |
| survivors' slowest publish before the faults | 55 ms, 85 ms | 49 ms, 49 ms |
| the same with one node killed and one paused | 68 ms, 70 ms | 48 ms, 64 ms |
| read of the killed node's dirty file | 15.8 s, 15.9 s | 15.9 s, 15.9 s |

In one trace of a node paused in its writes, with reservations, all 36 late commands were aborted or
refused. Without, 42 writes landed, all inside the quarantine, and 3 CAWs miscompared. No late intent
landed in that trace, so their inertness rests on the model and the simulator.

## The repetition after the last fixes

Everything here ran on d2a9c67.

### 64 separate machines

64 nodes of one core with seven clients each, a disk server and a collector of eight cores each, 2 ms
apart, a LUN of 400 TB and a lease period of 4 s. The faults were those above, and the large cut-off
hit 32 nodes.

| fencing | operations | violations | `EAGAIN` | `EIO` | longest call | `fsck --verify-data` |
| --- | --- | --- | --- | --- | --- | --- |
| three commands | 253,765 | 0 | 981 | 353 | 15.9 s | clean, no quarantine |
| reservations | 290,637 | 0 | 959 | 320 | 15.5 s | clean, no quarantine |

- The 32 nodes that no fault was aimed at never rejoined, although the disk server failed three times.
  Their 165 calls with `EIO` all ended during or just after those outages, and all after 8 to 9 s,
  which is the documented two lease periods.
- `EAGAIN` came at a steady rate, between faults too: 5% of the calls of `append`, where all nodes
  share one file, and 3 to 6% of those of `moves`. The requirements allow that, but it shows that
  waiters are not served in order. The default lease period was not tried at this size.

### One machine

32 cores, shared with a CI run at a load average of 36 to 56.

| check | three commands | `--reservations` |
| --- | --- | --- |
| `run_history.py --nodes 8 --rounds 3 --size 3G` | 67,277 operations, 0 violations | 65,644, 0 |
| `run_history.py --rounds 0 --crashes 1000` | 215,329, 0 | 223,772, 0 |
| `measure_takeover.py`: survivors' slowest publish after the faults | 55 ms | 38 ms |
| the same: read of the killed node's dirty file | 15.9 s | 16.0 s |

A run without faults (36,967 operations) and the 31 tests of `test_checker`, `test_fencing` and
`test_scenarios` passed too, and so did the 30 configurations of the Spin model.

Takeover in a closed loop, on 64 mounts and a flash LUN of 40 GB in memory, one run each:
`bench publish --retain 16G --duration 35s --fault kill-node@5s --fault pause-node@6s`. Every tile was
verified and `fsck` was clean. No run wrote enough for `--retain` to delete anything.

| fencing | threads per node | load average before, after | tiles/s | survivors during the faults: p99, maximum | their maximum in the whole run |
| --- | --- | --- | --- | --- | --- |
| three commands | 4 | 7, 45 | 12,288 | 39 ms, 99 ms | 138 ms |
| reservations | 4 | 45, 60 | 12,220 | 37 ms, 70 ms | 162 ms |
| three commands | 16 | 34, 292 | 11,501 | 240 ms, 627 ms | 1,145 ms |

Each run's slowest publish of a survivor lay outside the faults. The third run shared the machine with
the Spin tests and other work. About 12,000 tiles/s was all that this commit reached here, far below
the 40,000 that `bench/peak-publish` aims at, so a takeover at that rate remains unmeasured.

### 100,000 new seeds

99,999 passed; docs/internals/simulator.md has the counts. Seed 1088039 is a defect of the filesystem, not of the
checker. A `create` waited for space while its node's heartbeats were delayed, and the node was taken
over. `RelieveShortfall` ignored that `StartRound` had ended with the revocation. The summary then added
the journal's usage to a slot that already included it, and showed 3,843 of 2,046 blocks in use. So the
allocator trusted two out-of-date "region full" hints and returned `ENOSPC`, with over an eighth of the
volume free. Nothing was lost, but the error is wrong and not retryable. In a trial build, returning
`kRevoked` there on a revoked channel made the seed pass. By inspection, a node that has not yet noticed
its takeover counts twice in the same way.

### The changes to the simulator's checker

| change | verdict |
| --- | --- |
| An unknown outcome expires when the journal closes. | Stricter than before, and what promise 3 demands. |
| `EIO` from `rename` or `link` after lost writes | **Too lenient.** `HasLostWrites` accepts any write of the process in a failed incarnation, synced or not, to any file, for the rest of the run. It should ask for an unsynced write to the source since its last truncation. The converse is missing too: the search may drop volatile writes before a successful `rename` on the same node, so the simulator would not find the truncated publish above. `EvictionTest` and `test_scenarios` have to. |
| `EIO` for `ESTALE` on a reclaimed file | Nearly exact: it needs a state without links and a fault. It does not ask for unsynced writes, and for `link` any earlier fault will do. It hides no wrong data. docs/manual/guarantees.md named only `ESTALE` and has been corrected. |
| An incarnation fails at its last heartbeat. | Acceptable. It applies only to incarnations that did fail, and is early by the time since that heartbeat. Writes confirmed by `fsync`, `close` or a peer's read still may not vanish. It also applies to crashes, whose exact tick is known. |
| An operation belongs to the incarnations at both ends. | Right. The promise concerns reads by other nodes, and both incarnations are the writer's node. |
| A commit belongs to the operations during which it was sent. | Right, and stricter: the late change is now replayed on the model. Only `EIO` or a crash may precede a commit. |

None of the six lets wrong data, a lost synced write or a second owner pass, except for the missing
converse in the second row, which the checker never had. It also does not bound how long an operation
waits, and the simulated LUN does not repeat commands, so the seeds do not test the last fix's new case.

### The documents

The constants in docs/manual/guarantees.md and README.md match the code: 16 and 3 heartbeats, 2 s to a commit,
20 ms plus 16 round trips, 64 records of 78 open files, and 16 million journals. Three statements were
incomplete and have been corrected: the error on a reclaimed file, `EAGAIN` from contention alone, and
that a silent node also holds up space on a full volume. The SCSI statements were not checked again.

## The repetition on 19671d2

The same 64 machines and faults, 3 ms apart. The one-machine checks and the model did not run again.

| fencing | operations | violations | `EAGAIN` | `EIO` | longest call | `fsck --verify-data` |
| --- | --- | --- | --- | --- | --- | --- |
| reservations | 240,085 | 0 | 1,106 | 320 | 15.2 s | clean, no quarantine |
| three commands | 1,115,335 | 0 | 4,594 | 338 | 14.2 s | clean, no quarantine |

The second load ran for five more minutes after the faults, so its final reads hit the run's timeout
and the checker reported 11,709 tiles without one. The table includes a second pass that read those.

Of the 100,000 seeds, 1088039 now passes and 1065072, which passed on d2a9c67, fails. Its `write` waited
7 s for space, with a lease period of 5 s and the reads of three of four nodes delayed, and returned
`ENOSPC` with over an eighth of the volume free. There was no takeover. `RelieveShortfall` gives up after
a lease period even if peers have not yet returned their windows, which is the likely cause; no trial
build confirmed it. Promise 5 allows the error, but `EAGAIN` would be accurate. It is not fixed.

Both edited tests are as strict as before. `test_fencing.py` only reads the incarnation earlier.
`server_process_test.cc` still compares all registrations, and also checks that the victim stays fenced
after the winner unregisters. Only the SCSI back end returns `ENOENT` from `PreemptAndAbort`, so neither
the seeds nor these histories reach that branch of recovery.

## The repetition on ad35923

This covers everything since 06b1a64, most of it speed work.

### What was new to check

| promise or mechanism | was it covered on real mounts? | now |
| --- | --- | --- |
| data written beside the inode's intent; large writes without a copy | yes, by the file sizes of `replace` and `tiles` | |
| journals and buckets read in groups; listings that start from the cache | yes, by `names` and `tiles` | |
| concurrent listings of a node share their reads | no: each node had one client that listed | two more clients per node that only list, and a scenario |
| files created without the write lock | no: the other clients wrote too often | a scenario |
| replies from the readahead cache | only for files that never change | a scenario with a peer's writes and truncation |
| `EAGAIN` when a wait for space times out, `--hosts-were-reset`, remapped LUNs | no | left to the simulator and the unit tests |

### Findings

| finding | found by | outcome |
| --- | --- | --- |
| **A file that a healthy node had open could be freed after its deletion**, and reads gave `ESTALE`. The collector had begun to append ripe orphans while the sweeper waited for the open lists, so those lists could predate an orphan's round. It takes a read that is slower than a heartbeat, and a node with more than 28 open files. New since 06b1a64. | review, then `OpenOrphanTest` | fixed |
| `close` succeeded, and `link` of the file then failed with `EIO`. The commit had landed, but its reply came after the node had learned of its takeover and recorded the writes as lost. | seed 5046826 | fixed: the commit fails too. Retracting the loss would be more exact, but handles that have failed share their state with lost locks. |
| The release of one handle's lock on a reclaimed file dropped the other handles' locks, so those did not fail at the takeover. | seed 5013049 | fixed |
| The final check required `removexattr` to succeed while quarantine held every free block. | seeds 5039272, 5043869, 5073432, 5096044 | The test was wrong: without a drain, only an operator can free those blocks. Only in that mode, and only after `ENOSPC`, it now repeats the removal after the deletions, where it must succeed. |
| A node that joins a full volume has no reserve, so `removexattr` can give `ENOSPC` although its peers hold 16 blocks each. By inspection, so can a partial truncation. | seed 6065856 | Not fixed at the time, because a peer that shared its reserve could lose accepted writes at its own next commit. volume-reserve.md has the later fix. |

The first pass ran on 7f3041e, which had the first fix. Six of its 100,000 seeds failed, as listed. Its
histories had no violation; on 64 machines it ran only with three commands.

The seeds are unlikely to show the first bug, because any fault excuses `ESTALE` on an open file. A trial
build also required a takeover, or a gap of two heartbeat intervals on the handle's node. That held in
the seeds 6,000,000 to 6,127,999 after the fixes; the same run found seed 6065856.

The review found nothing in the other speed changes or in the sparse memory LUN. The SCSI changes were
read but not run.

### Results

64 machines of one core with nine clients each, and the faults, LUN and lease period of the earlier runs.

| fencing | operations | violations | `EAGAIN` | `EIO` | longest call | `fsck --verify-data` |
| --- | --- | --- | --- | --- | --- | --- |
| three commands | 186,047 | 0 | 798 | 403 | 15.5 s | clean, no quarantine |
| reservations | 172,897 | 0 | 773 | 409 | 16.1 s | clean, no quarantine |

The 32 nodes that no fault was aimed at never rejoined. Their 220 calls with `EIO` had each waited at
least two lease periods. Three reads gave `ESTALE`, each on a node that had just been taken over. The
operation counts are lower than before and do not compare, because the workload has changed.

One machine of 8 cores per run, with nothing else on it:

| check | three commands | `--reservations` |
| --- | --- | --- |
| `run_history.py --nodes 8 --rounds 3 --size 3G` | 168,795 operations, 0 violations | 151,982, 0 |
| `run_history.py --rounds 0 --crashes 1000` | 357,078, 0 | 475,661, 0 |
| `measure_takeover.py --profile flash --memory`: survivors' slowest publish after the faults, at about 2,400 publishes/s | 38 ms | 46 ms |
| the same: read of the killed node's dirty file | 16.0 s | 15.9 s |

A run without faults (96,188 operations) and the 37 tests of `test_checker`, `test_fencing` and
`test_scenarios` passed. So did all of the seeds 5,000,000 to 5,099,999; docs/internals/simulator.md has the counts.
The Spin model has not changed and did not run again.

### The changes to existing tests

| change | verdict |
| --- | --- |
| The final check reopens a file once after `EIO`. | As strict for the data. The failed read stays in the history, where it needs a failed incarnation of that node, and the second attempt must succeed. |
| The repair tests, the interrupted `mkfs` and the volume fuzzer confirm a reset. | As strict. The confirmation selects the earlier behaviour, and new tests cover the refusal. |
| `fio` names its files by absolute paths. | Stricter: before, it never touched the mounts. |
| `EIO` from `rename` or `link` needs a possible loss on that file, and a publication confirms earlier writes. | Stricter. It closes both gaps noted above, and found seed 5046826. |
| A write may execute after its key's removal while the abort is pending. | Looser, only on the new SCSI-like LUN, as docs/manual/guarantees.md states. The write must still hit its window or quarantine. |
| `EAGAIN` from a lock request, `ENOLCK` and permission errors skip the namespace model. | As strict: they are new results, and the lock and permission checkers judge them. |
| `fsck --verify-data` skips orphans. | Looser for every test that calls it: only reads now check the data of an open, unlinked file. |
| The probe of in-kernel LIO must fail instead of warn. | Stricter. |
| The cluster fixture always expects exit code 0 from `fsck`. | The same: no test set another code. |

## The release check, on 26c7d36

### What was new to check

The promises were listed again from the requirements, the README and docs/. These had no history from
real mounts:

| promise | now |
| --- | --- |
| An advisory lock has one holder, and a lost lock stops its writes | `locks` swaps a value under `flock` or `fcntl`. Without the lock call, 10 s gave 5 violations. |
| `chmod`, `link` and extended attributes are linearizable, and durable on return | `attributes` |
| `close` is as durable as `fsync`; a punched hole is atomic | added to `overwrite` |
| Streams of several megabytes; an open file outlives its replacement under load | `scenes` |
| A full volume during faults | `run_history.py --fill` |
| `ENOSPC` needs a full volume | The checker had accepted it on 400 TB. It is now a violation without `--fill`. |
| `evict` is safe on a running node; a failed command causes no damage | two more faults |

No history bounds a call's duration or covers permissions, mappings, `grow` or the SCSI back end.

### Findings

The first six come from rehearsals and reviews after 04221cd.

| finding | found by | outcome |
| --- | --- | --- |
| A `setxattr` that timed out gave `EOPNOTSUPP`, because Linux translates `EAGAIN` there. `cp -a` ignores that error. | `attributes` with `--fill`, in both first runs | fixed: `EBUSY` |
| `ENOSPC` with blocks that had been free for 23 s. The node that freed them was silent, so neither its usage nor, by inference, the region's hint was current. | seed 7011276 on 04221cd | fixed |
| `ENOSPC` 0.07 ms after the node had freed an orphan that a takeover had closed | seed 7050383 on 04221cd | fixed |
| `ENOSPC` from a search that was 1.5 s old, because the next read was lost | seed 7025690 on 7163b27 | fixed |
| **A node that was killed while it dropped a mapping's pages never exited, and its mount hung.** The thread waited uninterruptibly for a request to its own process. New in 18d8fc4. | review, then reproduced at the first attempt | fixed. If the guard process is killed too, the mount still needs `umount --force`, as documented. |
| The simulator's final check failed on a correct `EIO`: heartbeats that a fault had lost caused a takeover 0.27 s after the faults. | seed 7053315 on cc6a5ec | The test was wrong, and was replaced. A second repetition of the heartbeat would also have saved that node; it was not built. |
| `open` of a name that always exists gave `ESTALE` on a healthy node. A lookup protects its file for one to two heartbeats, and the kernel retries once. | 2 of 626,100 calls on 64 machines | Documented. With a lease period of 4 s, a latency of 60 to 400 ms and 10 replacements a second, 27 of 159 opens failed and no read did; with 20 s, none of 40. |

Wrong guess: the last finding first looked like the reclamation of an open file, because a history records
`open` and `read` as one call. Only the separate reproduction tells them apart.

A change of the node shifts most seeds' schedules, so a seed that passes afterwards does not prove its
fix. Seed 7053315 passed before anything relevant had changed.

### Results

64 machines of one core with twelve clients each, about 4 ms apart, and the LUN and lease period of the
earlier runs. The faults were the same too, but the second power loss of nodes hit 16 at once.

| fencing | operations | violations | `EAGAIN` | `EIO` | longest call | `fsck --verify-data` |
| --- | --- | --- | --- | --- | --- | --- |
| three commands | 275,141 | 0 | 1,066 | 1,640 | 16.6 s | clean, inodes exact, no quarantine |
| reservations | 350,959 | 0 | 1,139 | 1,606 | 17.0 s | the same |

The 32 nodes that no fault was aimed at never rejoined. Each of their 1,273 calls with `EIO` had waited
at least two lease periods. `EAGAIN` ended 7% of the calls of `append` and 2 to 3% of those of `moves`. A
first attempt with three commands recorded nothing, because its collector had not started.

One machine of 8 cores per run, with nothing else on it. Each run of `run_history.py` had no violation and
ended with a clean `fsck`.

| check | three commands | `--reservations` |
| --- | --- | --- |
| `run_history.py --nodes 8 --rounds 3 --size 3G` | 242,103 operations | 180,466 |
| `run_history.py --nodes 8 --rounds 3 --size 2G --fill` | 180,079 | 161,619 |
| `run_history.py --rounds 0 --crashes 1000` | 487,255 | 389,827 |
| `run_history.py --rounds 0 --final-seconds 40 --lease-seconds 20` | 121,612 | 164,513 |
| `measure_takeover.py --profile flash --memory`: survivors' slowest publish after the faults, at 2,100 to 2,400 publishes/s | 47 ms | 44 ms |
| the same: read of the killed node's dirty file | 15.9 s | 15.9 s |

The 41 tests of `test_checker`, `test_fencing` and `test_scenarios` passed, and so did the 30
configurations of the Spin model, seed 6065856 and all of the seeds 8,000,000 to 8,099,999.

### The changes to existing tests

| change | verdict |
| --- | --- |
| The final check publishes its file once more after `EIO`. | As strict. The failed call stays in the history, where it needs a failed incarnation, and the second attempt must succeed. |
| After an unanswered PREEMPT AND ABORT, an absent key must give `ENOENT` instead of success. | Stricter. |
| `mkfs` must refuse a quarantined slot that has a key. | Stricter. |
| The version 1 test takes its expected files from one table. | Stricter: it covers more files. |
| The simulator's files were split. | By that commit's message, 1,500 seeds kept their digest. This was not repeated. |

The review read the changes of behaviour in the allocator, the reclaimer, the file layer, the FUSE layer,
the maintenance lock and the SCSI back end. It did not read `extract` or most commits that only move code.

## The repetition on c948efb

The only product change since 26c7d36 is a flag in the exit guard. The machines and commands are the same.

| check | three commands | reservations |
| --- | --- | --- |
| 64 machines | 325,294 operations | 285,189 |
| the same: `EAGAIN`, `EIO`, longest call | 1,277; 1,551; 16.0 s | 1,149; 1,710; 23.4 s |
| `--rounds 3` | 193,448 | 174,246 |
| `--rounds 3 --fill` | 145,609 | 98,536 |
| `--crashes 1000` | 423,463 | 447,924 |
| no faults | 97,921 | 160,686 |
| survivors' slowest publish; the dirty file | 57 ms; 15.9 s | 51 ms; 15.9 s |

No history had a violation, and each `fsck --verify-data` was clean, with exact inode counts and no
quarantine. The 41 tests, the Spin model, seed 6065856 and all of the seeds 8,100,000 to 8,199,999 passed;
docs/internals/simulator.md has the counts.

- **`EIO` after two lease periods does not need a silent LUN.** Of the 1,261 calls with `EIO` on the nodes
  that no fault was aimed at, 10 ended at least 8 s after the nearest outage of the disk server, most of them
  listings. The LUN was slow then, or peers had just failed. Presumably each met several waits in a row. The
  data stays right, but promise 5 asks for a retryable error. It is not fixed.
- One `EIO` of `locks` came after 6.5 s on a node that lost no writes. That workload records `EAGAIN` from
  `fsync` as `EIO`, because its write has taken effect.
- Four reads of `replace` on those nodes gave `ESTALE`, presumably from `open` as above.

### The scale scenarios

They ran on 26c7d36 only, once each, on AMD EPYC virtual machines of 8 cores and 32 GB. All data was
verified, and `fsck` was clean wherever the script runs it. Processors differ between such machines, so
only figures of one run compare.

| command | result |
| --- | --- |
| `bench/full-volume` | 95% full runs at 0.95 of the rate at 50%. One node writes 99.9% of what `statfs` offers. |
| the same with `SPARSE=1 LUN_SIZE=500G CHURN_OPTIONS="--scene-percent 90"` | 335 against 393 MB/s, bound by CPU. **0.85 misses the target of 0.9**; 04221cd gave 0.87 on the same machine. |
| `bench/hot-directory` | With 4 million entries, creates run at 1.15 and unlinks at 0.94 of their rate with 40,000. |
| `FILES=10000000 NODES=16 PARTS=files bench/scale` | Latencies are 0.88 to 1.13 of an empty volume's. A node peaks at 402 MiB, and `fsck` checks 807,000 files/s. |
| the same with 20 million files, on 04221cd | **A node peaks at 520 MiB and misses the target of 512.** The earlier 230 MiB came from a run that stopped the read-back early. |
| `LARGE_SIZE=128T PARTS=allocation bench/scale` | Tiles run at 1.02 and scenes at 1.06 of the rate of 256 GB. The bitmaps of 400 TB do not fit this memory. |
| `NODES=16 bench/tree-walk` | A million tiles take 2.3 s to list, 233 s to `stat` and 241 s to remove. |
| `bench/round-trips` | publish 9, a peer's read 3, `stat` 2, failed lookup 1, `unlink` 3, `mkdir` and `rmdir` 4 |
| `bench/empty-volume` | `mkfs` 1.09 s, mount 0.09 s, `fsck` 0.14 s |

The walk looked like a regression, because 04221cd had taken 184 and 213 s on another machine. Run
alternately on one machine with 100,000 files, three times each, `stat` took 17.8 to 19.0 s before and 18.7
to 18.9 s after, and the removal 23.0 to 24.5 s and 22.0 to 23.1 s.

## Calls that have failed, lost writes and medium errors

### Problem

The checker let a call that ended with `EIO` take effect at any later time, as the manual did. So it
accepted a failed `truncate` that emptied a file after a peer's `fsync`. No fault outlasted a call's
timeout either, and no client retried.

| rule for an unknown outcome | verdict |
| --- | --- |
| any later time, or never | the old rule; hides the loss of synced data |
| before any later change, or never | enough for safety, but a program that reads to learn the outcome could be misled |
| **before any later call, or never** (strict linearizability) | chosen; the node meets it, and the search can drop such calls early |

Two more rules came with it. After a lost append, no `fsync`, `link` or `rename` may succeed before one
has failed. A timeout with `EIO` needs a fault of the caller's own node, so the history now records the
faults. That rule exempts calls that can report lost writes.

### Findings

| finding | found by | outcome |
| --- | --- | --- |
| Moving a `Task` dropped its call context, so nothing was cancelled and calls took effect after `EAGAIN`. | 6 regression tests; 12 violations in 113,447 operations | found and fixed by its author at the same time |
| A `write`, `fsync` or `utime` of a dead node's file held the kernel's inode lock. A `rename` queued behind it with the directory locks, and unrelated publishing waited 15.7 to 15.9 s. | trying pairs of calls on the file | fixed: at most 1.2 s in 18 combinations. The price: any lookup of the file, also by `stat`, ends the waiting call with `EAGAIN`. |
| A node's memory grows by 5 KiB per rejoin, linearly from the 200th to the 1,200th. | repeated evictions | open; a bounded cache that is filling was not ruled out |
| With the volume record unreadable, `statfs` gives `EIO` and no node can mount. Running nodes keep writing and take peers over. | failing each kind of fixed record in turn | open |
| With a live node's journal unreadable, its calls fail, a peer cannot read its file, and it cannot mount again. | the same | known; needs a second copy in the format |

These found nothing:

- 16 pairs of a timed-out change and a peer's observation, such as `unlink` and a listing, with the
  journal's CAWs held. No result changed after their release.
- A paused holder of `flock(1)`: 4 ways to hold the lock times 10 ways to overwrite the successor's
  file, in both fencing modes.
- 40 SQLite databases and a GeoPackage, read on a full volume. A closed database in WAL mode cannot be
  opened there, since SQLite must create two files.
- `chmod`, `touch`, `truncate`, `flock`, `setxattr`, an `O_SYNC` append, `evict` or `fsck --repair`
  between a loss and the first `rename`.
- 48,000 open files, half of them unlinked by a peer.

Mistakes in the tests themselves:

- The test of a node's own retries passed on 3cc2a31 in five versions. There a read gave up after 2.25
  lease periods, so only an outage that ended just after the call's timeout let the call continue. One
  of three lease periods does not reach that case. The test now ends the outage when the calls fail.
- Single-block holes gave no `ENOSPC` on 3cc2a31 on volumes of 128 MB and 1 GB. They must be spread so
  thinly that the 64 groups of a window hold less than one write.
- Python's unbuffered `write` returns `None` for `EAGAIN`, which looked like a lost append.

### Results

One machine of 32 cores, shared with builds at a load average of 20 to 65. Each figure is one run.
Each of the 20 new regression tests fails on 3cc2a31 and passes on 7476787, in both fencing modes. On
6a37186 they also passed under ASan and UBSan, with each suite confined to two cores. TSan was not run.

| `run_history.py` | commit | three commands | `--reservations` |
| --- | --- | --- | --- |
| defaults | 3cc2a31 | 101,013 operations, 3 violations | |
| `--size 512M --fill` | 0593073 | 85,365, 0 | |
| `--nodes 6 --rounds 2` | 6a37186 | 287,712, 0 | 81,405, 0 |
| `--rounds 0 --crashes 300` | 6a37186 | 126,179, 0 | |
| defaults | 7476787 | 106,075, 0 | 98,147, 0 |

`bench/array-outage` on 6a37186: 64 mounts, the flash profile, 400 TB on disk, a lease period of 20 s,
and the disk server paused for 60 s. `fsck` was clean. It was not run on 3cc2a31.

| | three commands | reservations |
| --- | --- | --- |
| tiles verified, of 48,000 planned | 48,000 | 48,000 |
| calls repeated after `EAGAIN` | 547 | 547 |
| calls that failed with `EIO` | 5 | 1 |

`bench/degraded`, with a lease period of 20 s and a LUN in memory. The appenders use the slow profile,
and the others flash.

| | 3cc2a31 | after each fix, three commands | 6a37186, reservations |
| --- | --- | --- | --- |
| longest unrelated publication beside a dead writer's file | 15.6 s | 1.21 s | 1.22 s |
| slow node, create and unlink in 40 s: alone, beside 5 fast nodes | 14, 1 | 60, 44 | 60, 39 |
| slow node, publications: the same | 36, 23 | 34, 25 | 34, 27 |
| 64 appenders: longest append, appends in 60 s, errors | 16.8 s, 1,472, 0 | 4.1 s, 1,176, 0 | 3.8 s, 1,179, 0 |
| memory growth per rejoin, from the 100th to the 200th | 174 KiB | 10.0 KiB | 7.4 KiB |

The 14 is probably too low: calls on another cluster stalled for 30 s during that run. In an earlier
run of the appenders on 3cc2a31, one append waited 20.3 s and was not stored, which fits `EAGAIN`.
Fairness costs the appenders a fifth of their total rate.

## A second check with other scripts

New scripts ran on 9dbf245 through real mounts, with `cluster up --memory`, on a 32-core virtual machine whose
load average was above 45 from other work. `fsck` was clean after every run.

One regression was found: **without any fault, a peer's `rename` or `link` failed with `EAGAIN`.** Writers
streamed 512 KiB writes for 12 s, while peers renamed and linked two files per writing node. The lease period was
20 s, without reservations. Each cell gives the failed calls, of all calls.

| profile, writing nodes, files per node | 3cc2a31 | 9dbf245 | [fixed](waits-under-directory-locks.md) |
| --- | --- | --- | --- |
| slow, 1, 32 | 0 of 8; 0 of 8; 0 of 6 | 21 of 22; 11 of 18; 18 of 20 | 0 of 24; 0 of 8; 0 of 5 |
| slow, 16, 4 | 0 of 180 | 20 of 191 | 0 of 212 |
| modest, 2, 48 | 0 of 25 | 6 of 35 | 0 of 31 |

Such a call takes up to 7.0 s after the fix and up to 9.3 s on 3cc2a31, and holds the directory's lock meanwhile.

These found no violation. Each ran in both fencing modes, though not in every combination, and some ran after the fix.

| scenario | lease periods | result |
| --- | --- | --- |
| 7 kinds of call time out (stalled or held commands, dropped replies); a peer rewrites in place, with `O_TRUNC` or by rename | 4, 6, 20 s | 0 of 155 files lost; 149 calls gave `EAGAIN`, and 6 with a held commit `EIO` |
| `O_SYNC` and `O_DSYNC` appenders retry, with `io_timeout=700ms` | 4, 6 s | 39,398 records, none lost or repeated |
| a killed, paused or stalled writer; a peer renames, links, syncs, unlinks, replaces and truncates its files | 6, 20 s | the first three give `EIO`; unrelated calls take at most 1.21 s |
| unprivileged lock holders resume: `flock`, `flock -o`, `flock -s`, a shell descriptor, `fcntl` | 4, 6 s | the successor's file is intact |
| SQLite, h5py and GeoPackage readers on a full volume; a 1 MB write into 900 single blocks | 4, 6 s | all succeed, apart from the WAL case below |
| 100,000 open files, half of them unlinked by a peer | 4, 6 s | all readable after three lease periods |
| 64 appenders, with `stat` on every node | 20 s | no error |
| a 100 ms node publishes for 30 s | 20 s | 46 steps alone, 32 and 30 beside five fast nodes |
| an outage of five lease periods, with `io_timeout=60s` | 4 s | no error |
| 64 mounts publish and retry through an outage of three lease periods | 6 s | 0 of 11,261 files lost |
| `run_history.py`: 10 nodes before the fix, 16 after it | 4, 6 s | 350,617 and 160,831 operations, 0 violations |

On a full volume, SQLite cannot open a WAL database that nobody has open, because it must allocate the `-shm` file.
A full tmpfs gives the same error. On both, a database that another process has open stays readable.

The replaced `TimeoutIsNotReportedAsUnsupported` is at least as strict as before. It still requires `EBUSY`, no
longer tolerates an earlier success or `EIO`, and also requires that the attribute is absent. The old version
produced its timeout by starvation, which is now a defect.

The SCSI back end was not checked.

## The check after the size pushes

It ran on d3e447d, on one virtual machine of 32 cores that was shared with builds. Each figure is one run.
The SCSI back end, separate machines and the sanitizers were not checked.

### Findings

Both were measured with `cluster up --nodes 3 --memory` and a lease period of 20 s.

| call after a writer's node is killed | 3cc2a31 | d3e447d | d72aab2 |
| --- | --- | --- | --- |
| `fstat` of an unrelated file that a live peer has extended, while 40 processes lock dirty mapped files of that writer | 0.01 s | 14.8 s | under 0.01 s |
| `open` for reading or `flock(LOCK_NB)` of that writer's file | 0.01 s | 15.8 s | 15.3 s |

In the first, the writebacks occupied all 32 notifier threads until the takeover. A lock now waits for the writer
before it drops pages. More threads would only raise the number of locks that it takes. The checker wrote
this fix and its test, so neither has had an independent review. The second is the cost of
[pushing sizes](kernel-sizes.md), and remains.

### Results

| `run_history.py --nodes 16` | three commands | `--reservations` |
| --- | --- | --- |
| d3e447d | 68,609 operations, 0 violations | 62,680, 2 |
| d3e447d, `--repeats 3` | 157,893, 1 | 138,105, 0 |
| d72aab2, `--repeats 2` | 195,187, 0 | 210,135, 0 |

All three violations were `EIO` just after a takeover, while the node logged that the caller had a lost lock. That is
documented behaviour: the recorder ran `locks` in the process of the other workloads, which d72aab2 no longer
does. `fsck` was clean after every run.

| `bench/array-outage`: 64 mounts, 60 s | three commands | reservations |
| --- | --- | --- |
| tiles verified, of 48,000 planned | 48,000 | 48,000 |
| calls repeated after `EAGAIN` | 566 | 539 |
| calls that failed with `EIO` | 18 | 52 |

6a37186 had 5 and 1 calls with `EIO`. The cause of the difference was not determined.

| check | result |
| --- | --- |
| `ftruncate` in 130 combinations of mode bits, open flags, preceding call and user, also with `suid` and `default_permissions` | all correct |
| 8 threads on two nodes open and truncate one file, with timer signals | 3,409 iterations, no error |
| SQLite on three nodes, three rollback journal modes, with and without a mapping | 265 commits, all present; integrity check passes |
| readers map a file that a peer appends to | correct; SIGBUS on 3cc2a31 |
| `rename` of a file with dirty mapped pages, then a peer's read | 733 of 733 correct; 0 of 717 on 3cc2a31 |
| 10 SIGKILLs and 10 SIGTERMs during stores, truncations, links and locks | the node exits within 0.2 s; no client hangs |
| pjdfstest, without and with `default_permissions` | 8,779 and 8,794 of 8,798; the failures are the documented ones |
| `fsx -N 20000`, and `fsx -N 4000 -l 8000000 -o 1500000 -c 20` | pass |

Wrong guess: that the kernel sends a request between the capability query and the SETATTR of a set-user-ID file, which
would make the filter refuse a real `ftruncate`. No such call failed.

### The changed tests

| change | verdict |
| --- | --- |
| The peer opens with `O_WRONLY` in `test_read_error_during_a_release_leaks_no_write_lock`. | As strict. It still fails on 3cc2a31, and in 3 of 3 runs the injected error came after the `fchmod`. The test does not assert that. |
| The simulator records a failure when an operation spans two incarnations. | Correct, but it does not itself require a fault; only the takeover check does. In 6,000 seeds it added a failure twice without a refused membership sector, both times after a medium error had ended a rejoin. |
| A failed unmount also records its first incarnation. | As strict: the unmount still needs a fault. The commit's other changes to the checker are stricter. |
| `DirectoryChangeGetsPendingFreesBesideAnUnresponsiveNode` | Stricter: the first attempt must succeed. |
| `PausedNodeKeepsAnUnlinkedFileThatItHasReported` | **Weaker.** It no longer covers a file opened after the last heartbeat, because under space pressure the product no longer protects one. It matches the exception in promise 2. |
| The recorder runs `locks` in a child process. | As strict: the checker is unchanged, and a failure of the child fails the recorder. |

## The check of format version 2

The checker wrote none of the product. One-machine runs shared a 32-core virtual machine at a load average of 60 to
150. The SCSI back end and the sanitizers were not checked.

### Promises and method

The existing workloads change each key so often that a node rarely holds a page key or a delegation.
`tests/history/cache_workloads.py` adds six, which ctest does not run. The other scripts were not kept.

| new promise | checked by |
| --- | --- |
| Calls wait; `ETIMEDOUT` means no effect; a healthy node gives no `EIO` | all workloads |
| `O_TMPFILE` and the library publish atomically and durably | `unnamed`, `library`, `bench publish --fault` |
| Deferred intents leave create, `fsync` and `rename` linearizable and durable | `temporaries`: `.tmp` and random names replace one target, beside two listers per node and peers that rename or unlink them |
| Mappings are coherent | `mappings`; the probe script |
| A completed change of a directory binds later calls | `permissions`; the probe script |
| Read leases and delegations hide nothing | `rare_replace`, `rare_overwrite`, `delegated_locks`; the probe script |
| The library takes the permissions of `open` and `rename` | `permissions`; a script that compares 1,056 combinations of modes, owners and targets with tmpfs |
| Region maps keep one owner and leak nothing | `fsck --verify-data` and an inode count after each run; `--fill` |
| `upgrade` works on a crashed volume, and can be interrupted | one history from 6eb1039 under load, through SIGKILL of all nodes, a crash of the disk server during `upgrade` and its repetition, to the new nodes |

A recorded client soon blocks on its failed node, and then observes nothing. So **the probe script** has one thread per
kind of cached state, which uses only that state: `pread`, `SEEK_END`, two mappings, `sendfile`, `flock`, and three walks by an
unprivileged user. Its node is stalled, paused, evicted, delayed or loses replies. A peer changes each object. A probe that
starts after the change has returned must not see the old state.

### Findings

| finding | found by |
| --- | --- |
| **A running node that was cut off from the LUN served stale pages** to mappings and `sendfile`, from its takeover until the outage ended (8 s of 8 s). Only a recall or the next incarnation dropped pages. The manual excepted only stopped or dead processes. | the probe script; no recorded history showed it |
| A page fault on a healthy node failed after three lease periods, which is SIGBUS, while a peer with stalled transactions kept its lease. | `mappings`, in 4 of 6 runs with that fault |
| `open(O_TRUNC)` and `ftruncate` gave `EIO` beside such a peer. The first was known. | `rewrite`, `overwrite`, in 2 of 4 runs |
| `cluster up --node-binary` passed `read_leases` to a release without that option. | the upgrade history; fixed in fec8bc4 |
| Publishing into one hot directory at a high latency is slower than on 6eb1039 without read leases. | the rates below |

`pread`, `SEEK_END`, delegated locks and `stat` were never stale. Without read leases, an `O_PATH` open was stale for up to
0.11 s after `evict`, which the manual allows.

Mistakes in the new workloads, corrected before they were committed: the model required write permission on an ancestor; a
page fault on a killed mount was recorded as `EIO`; and two documented errors counted as violations, namely the `open`
after a refused `rename`, and a descriptor whose node had lost writes to the file.

### Results before the last fixes

Every history was linearizable, and every `fsck` was clean. The last column counts the unexplained errors above.

| commit | workloads | nodes | fencing | read leases | operations | violations |
| --- | --- | --- | --- | --- | --- | --- |
| a8df5c4 | default | 8 | quarantine | on | 66,096 | 0 |
| a8df5c4 | default | 8 | reservations | off | 75,949 | 2 |
| a8df5c4 | default, across an upgrade | 4 | quarantine | on | 49,272 | 0 |
| a8df5c4 | the first three new ones | 8 | reservations | on | 42,509 | 0 |
| a8df5c4 | the same | 8 | quarantine | off | 43,579 | 0 |
| a8df5c4 | new, without delegations, 30 more crashes; no `fsck` | 6 | quarantine | on | 228,668 | 1 |
| a8df5c4 | the same | 4 | reservations | off | 201,507 | 2 |
| a8df5c4 | new; no `fsck` | 6 | quarantine | on | 151,155 | 1 |
| 0eb64b8 | default, `--size 1G --fill --crashes 60` | 6 | quarantine | on | 94,837 | 3 |
| fe08527 | default | 12 | reservations | on | 78,116 | 0 |
| fe08527 | new, 30 more crashes | 6 | reservations | on | 67,436 | 1 |
| a8df5c4 | default and three new ones, separate machines | 16 | quarantine | half | 249,403 | 0 |
| 57d64e5 | all, separate machines | 16 | reservations | half | 381,127 | 0 |

An error in the new checker ended three runs before their `fsck`; their histories were checked afterwards.

The separate machines had 2 cores each, and the disk server 8, at least 2 ms apart, with a lease period of 4 s. Each run had
two power losses of nodes and two of the disk server, two pauses of nodes and one of the disk server, and three partitions,
one of them one-way and one of 8 nodes. The three nodes without a fault never rejoined. These faults are not in the history,
so `EIO` was not checked against them.

On fe08527, `bench publish --rate 1500 --listers 4` with two kills and a pause passed with each of the three temporary
names, `O_TMPFILE` and the library, at 19,300 to 19,900 tiles each.

### Publish rates on separate machines

The same machines, with `disk-server --memory` and no reservations. Runs of 6 s alternated, and every tile was verified.
**Each `bench publish` process had its own tree, so nodes shared no directory.** Rates are sums over the processes. The
network is a tunnel that took more CPU time on the server than the disk server did, so only the ratios mean anything.

| tiles/s | 6eb1039 | read leases off | read leases on |
| --- | --- | --- | --- |
| fe08527, 4 processes per node, `--directories 32 --threads 8` | 3,788; 4,294; 3,736 | 5,054; 4,135; 4,976 | 5,088; 4,945; 5,667 |
| a8df5c4, 1 process, `--directories 64 --threads 32`; 15 of the 16 reports | 2,219; 2,311; 2,028 | 1,734; 1,757; 1,645 | |
| 0eb64b8, the same on one local node with `--latency 8ms`; one run | 70 | 54 | 72 |

Tiles of 1,000 bytes hardly changed the second rate. The likely limit is the kernel's lock on the hottest directory, which the new
version would then hold for more round trips. No trace confirmed that.

### After the last fixes

`run_history.py --lease-seconds 3`, with `--crashes 20` for the new workloads. Each cell gives operations and violations.
Every `fsck` was clean.

| workloads | fencing | read leases | 6f8f117, `--nodes 8 --repeats 2` | 4b3a00d, `--nodes 8 --repeats 3` | 2710195, `--nodes 4 --repeats 3` |
| --- | --- | --- | --- | --- | --- |
| default | quarantine | off | 104,946, 0 | 405,159, 0 | 389,802, 0 |
| default | reservations | on | 127,275, 0 | 464,972, 0 | 416,805, 0 |
| new | quarantine | on | 107,605, 0 | 326,056, 0 | 296,477, 0 |
| new | reservations | off | 122,928, 0 | 354,512, 0 | 296,755, 0 |

On all three, the probe script finds no stale pages after a stall, lost replies or `evict` of a healthy node. It still finds them
on a paused node, as documented, and **after `evict` of a running node that is already cut off. That is not fixed in 2710195.**
`evict` does not wait until the node has dropped its pages, which took 2.6 s from the start of the outage with a lease period of 4 s.

| test change from 4b3a00d to 2710195 | verdict |
| --- | --- |
| The kernel simulation loses five exemptions. | Stricter. The defects that they hid remain. |
| `CommittedExtensionOutwaitsASlowHolder` stalls the holder at the commit. | As strict: the assertions are unchanged, and a new test requires `ETIMEDOUT` without an effect for the earlier stall. |
| `TakeoverRetiresWritablePagesAndFailsTheirHandles` expects a drop first. | As strict: it requires exactly one drop before the takeover, and the retirement as the next event. |
| `batch_policy_test.cc` | Identical to its version before 21090ca, as the policy's rules were restored. It again allows a delay of four round trips beside a stalled transaction, which is no safety property. |
| The two fixes of da2b7a5 | They add no test of their own. |

## The check of contents keys and online repair

The checker wrote none of the product apart from the two fixes below, which have had no independent review. All runs shared a 32-core
virtual machine at a load average of 50 to 150. The SCSI back end, separate machines, upgrades and the sanitizers were not checked.

### Promises and method

`tests/history/contents_workloads.py` adds two workloads. ctest now runs them, and those of `cache_workloads.py`.
The scripts were not kept.

| new promise | checked by |
| --- | --- |
| A contents key hides no change | `settled`: 11 properties of a directory and its files, changed about every 4 s, also by `O_TMPFILE` and the library, and read by root and another user; five more threads in the probe script |
| Queued and delegated locks have one holder | `queued_locks`, `delegated_locks` |
| The lease of a rename's intent hides no change | `temporaries` at a lease period of 20 s; a script in which a peer changes the temporary file or its target in seven ways before the rename |
| A cached directory's mtime follows each change | that script, with eight kinds of change by a holder or a peer |
| SQLite keeps its commits, WAL readers are current, and one worker gets each job | a script that runs them on four nodes under every fault |
| A writer reads its own writes, also after a refused `futimens` | that script, against a model |
| During an online repair, an intact name gives its file or an error | a script that races `stat`, listings and creates with `diskbound repair` |

A build that logs its branch counters showed that the runs reach the new code. One `settled` run of 87,449 operations had 1,742 keys,
68,932 lookups from memory, 228 recalls, 18 skipped silent holders and 1,416 lock delegations. The rename script had 7,808 lookups
under an intent's lease. As controls, 40 s without faults gave 45 violations without the recall for files, and 2 without that for leaves.

### Findings

| finding | found by | outcome |
| --- | --- | --- |
| **Root got `ENOENT` for an intact file during the rebuild of a small directory**, in 3 of 4 repairs. By inspection, the old directory also accepted root's new files. | review; then the script | [fixed](online-repair.md#directories) in 7bd8c84; 0 of 16 since |
| The runbook's last step would delete the intact files of an interrupted rebuild. | review | fixed in 7bd8c84 |
| **`open(O_TRUNC)` gave `EIO` on a healthy node.** After its commit it waited for a later, stalled writer, for a size that it did not use. | `rewrite`, in 1 run | fixed; a test reproduces it |
| A create has the same wait, if a peer changes the new file's size before the commit's reply arrives and then stalls. | review | not reproduced or fixed |
| SQLite said "database disk image is malformed" after a takeover. It maps `EIO` from a read to that. The descriptor had failed in all 6 cases examined, and the databases were intact. | the SQLite script | documented |

**The review and the runs both missed the stale entries that 167dd5c fixed.** Those need a peer to acquire its key between the abort of
an intent and its rollback. A run has only hundreds of recalls, so such races rest on the simulator and the model.

Three mistakes were in the checks:

- `settled` counted the documented `EIO` of the `open` after a timed-out `rename`, once each in a run of 4 and of 12 nodes. So did
  `temporaries` in a later run, after its unrecorded `open` had timed out in the lookup. Both now open another file until that
  succeeds. The checker is unchanged.
- The model took a successful `futimens` as proof that no write had been lost. FUSE passes it no descriptor, so it succeeds after a
  takeover. A mismatch now requires that `fsync` fails.
- SQLite clients that ended with the documented SIGBUS lost their results.

### Results

`run_history.py --nodes 4 --lease-seconds 3`, unless noted. Each set of workloads ran in both fencing modes, with read leases on
and off. Every history was linearizable, and every `fsck --verify-data` was clean.

| commit | runs | operations | violations |
| --- | --- | --- | --- |
| 54db9d7 with the fix | 10, of all three sets | 699,987 | 0 |
| 3fc77e1 | the same | 650,021 | 1, the `open` above |
| 3fc77e1 | `contents`, 12 nodes, quarantine, read leases | 220,601 | 1, likewise |
| 3fc77e1 | 3 of the corrected `contents`, with read leases | 744,590 | 0 |
| 0255607 | 10, of all three sets | 801,580 | 1, `O_TRUNC` |
| 0255607 with its fix | 2 on a full volume, with reservations and read leases | 138,104 | 0 |

The corrected scripts found no violation on these commits. With a lease period of 4 s, a silent holder of contents keys delayed a change by
0.8 to 1.2 s.

| test change since 4876f56 | verdict |
| --- | --- |
| Key row 31 may hold a request list. | Follows the format, for that row only. |
| `BackupTest` and the kernel simulation lose an exemption each. | Stricter. |
| `TransactionsThatBecomeReadyDuringACommitShareTheNext` | Replaces a test of a deleted heuristic; no safety property. |
| The kernel simulation treats the abandoned attempt of a repeated append as uncertain. | Correct to stop requiring it, but neither version rejects a duplicate. `append` does. |

### Rules D13 and D14

The review found no defect. D13 uses no clock: a peer's change of the inode first raises the abort horizon, and the rename's commit
then miscompares. Under D14 the clock decides only lookups. In a build whose lease never expired, lookups were stale after 286 of 429
changes of the names by a peer, but every rename gave the right result and `fsck` was clean. A later call can still act on the inode
from a stale lookup, so the manual no longer says that a missed pause affects no change.

### The repetition on 3e55cde

16 of 17 runs passed, with 1,702,716 operations. The other reported a violation in `temporaries`, whose model took `open` and
`read` for one operation. Between the two, a peer had unlinked the file and its creator had written it, so the result was right.
The workload now records and checks each call separately, and the recorded history passes. A second reader confirmed that
change: an `open` after the unlink, and a read of any other contents, are still rejected.

With that workload, all 17 runs passed on c7e9085.
