# The independent check of release 0.4.1

A model tester who had written none of the fixes ran it on the release candidate with the fix of bug 3961 (8eb354d4). **It found no new bug.**
Everything ran on ten cores of a shared machine, at a load of 50 to 85, on the disk server, with the default lease period and new seeds.

## Stricter checkers

[The review](test-review.md#before-release-041) lists the weaknesses. With the faults deleted from three records, the new checks of waits, errors and marks reported violations.

| check | now |
| --- | --- |
| A wait beside several or partial faults | A violation above two lease periods, except for the calls of bug 307. The sequential load now has these limits too. |
| `ETIMEDOUT` on a node without a fault | Needs a peer's fault, and a duration of 95% of a lease period or of `io_timeout`. |
| `EIO` on such a node | Needs such a timeout, or a call that reports marks. In the sequential load, a writer of that inode must have had a fault. |
| An intact file whose rename gave `EIO` | The job reads the mark. A mark after `close` or without a fault is a violation, and so is `EIO` without a mark or a fault. |
| Errors and waits in `clients/run_load.py` | Checked against the faults. They were only counted. |
| Exit code 8 of `scrub` | Needs the report of unverified paths. `soak` no longer accepts exit code 4. |

## Recorded runs

The faults were SIGKILL and SIGTERM with a remount, pauses, `evict`, cut connections, stalled, held and dropped commands, killed helpers, crashes of the disk server and of all nodes, and a full volume.
Both fencing modes ran. No run below has a violation, and each ended with a clean `fsck`.

| load | runs | faults | checked | promises |
| --- | --- | --- | --- | --- |
| `run_peak.py`, once beside release 0.4.0 | 3 | 71 | 1,934,271 calls | B1, B2, B6, B7, B9, D10, L4, L5, C1, C3, C4, N2, U5 |
| `run_load.py` | 3 | 40 | 253,934 calls, 101 snapshots | D1 to D4, D6 to D8, L1, L17, F3, F4, F6, N1 to N3, N21 |
| `run_contention.py` | 2 | 34 | 112,481 calls | D2, K1, M1 to M3, M5, M6 |
| The same with `--jobs` | 6 | 71 | 6,205 files, of which 178 were incomplete | D8, D10, D14, D15 |
| `run_waits.py`, once with read leases | 3 | 20 | 3,000 cases | B8, W1, W3, W8, W10, W13, W15, W16, F2 |
| `clients/run_load.py` | 2 | 39 | 215,110 calls | C1, C3, C4, C11, C12, L6 |
| `run_sqlite.py`, with a rollback journal and WAL | 2 | 41 | 1,569 transactions | C12 to C14 |
| `soak` and `load` | 3 | 14 | 58,615 published files | B3, B4, B12, N1 to N3, Z1, Z2, Z5, O11, O13, T2 |
| `churn` and `series` | 3 | | 61 rounds | N3, Z2, Z5, Q13, V2, O8, O10 |

Known issues that occurred:

- On a node without a fault, the longest wait was 18.2 s. Only `two_nodes` exceeded a lease period, with 27.6 s (bug 804).
- 17 jobs' files were intact but refused, each beside a fault (bug 230).
- `scrub` exited with 8 twice in `churn`, and twice in `soak` (bug 217).

Two results came from the harness:

- `remove-tree` took 26 s beside a paused node. Its process had inherited a descriptor on that node, and closed it. The checker omits such waits.
- In three further runs of `--jobs`, a paused node resumed early and unmounted. The shell that had started them in the background had ended, which also gave a stopped `sleep` SIGHUP. The same seeds passed in the foreground.

## The latest fixes

The scripts were not kept.

| bug | test on real mounts | result |
| --- | --- | --- |
| 3961 | `O_TMPFILE` files reuse the blocks of deleted files, whose `O_PATH` descriptors are opened and queried before the links. | 13,103 links succeeded. Without the fix, 147 of 5,575 gave `EIO`. |
| 3922 | Four threads on two nodes write and punch sparse files at a quota of 40 MB, beside `fsync`. | The contents and the usage were exact. The excess was 0.3%, and none of 18,066 overwrites failed. |
| 3923 | Three nodes repeat `project recount`, `quota set` and `remove-tree` in one project, while one is taken over and one is killed. | 84 commands succeeded within 3 s each, and only those on the dead mount failed. The usage was exact. |
| 3924 | Release 0.4.0 spreads the links of 100 files over four projects. One or three new nodes mount. | Each file counted once, and the recounts ended. |
| 2420 | SIGKILL during the wait of `open` or `chdir` | All 11 callers exited within 0.1 s, and the first lock still excluded a second. |

## Not checked

- SCSI and a real array (X1 to X9, X20 to X23), other kernels, separate hosts, and more than six nodes. So B10, B11, B13 and the rates of R and Y were not checked.
- B5 and B3 only through their effects on reads and `fsck`, without a trace of the LUN.
- Times below a second (W2, W4, W5, K3, K14). Waits and errors on a node with a fault have no limit, and `churn` and `soak` only count their workers' errors.
- Lost locks, except through SQLite and the counter (K9 to K13); permissions and ACLs (P, A); damaged sectors (F14 to F21); schedules; thin pools; asynchronous I/O; upgrades of the format; packaging and monitoring.
- The peak load's checker finds stale, lost and torn values, but not every history that is not linearizable.
