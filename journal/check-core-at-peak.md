# A check of the core at its peak

An independent model tester wrote [the peak load](../tests/exploration/core/README.md#the-peak-load), ran it on f502a18a, and read the changes since release 0.4.0 to path walks,
admission, record queues, size watches and pinning. No run lost confirmed data or gave a wrong answer beyond the known issues.

## Bugs

| bug | result | found by |
| --- | --- | --- |
| 3700 | The takeover of a node within 5 s of its mount logged damage on a healthy LUN. | the nodes' logs |
| 3601 | Pinning 12,000 deleted files took 3,700 attempts instead of 325 in 0.4.0. Under load, next to nothing was freed for 40 to 70 s, and writes timed out. | the notes of `ETIMEDOUT` on a volume with few files |

## What ran

| test | counts |
| --- | --- |
| `run_peak.py`, 21 runs of 15 to 150 s, on 3 to 24 nodes with 2 to 40 publishing threads each | over 2,360,000 calls, 463 faults, 21 clean `fsck --verify-data` |
| `run_load.py`, 3 runs; one with two nodes of 0.4.0 | 129,418 successful calls, 126 faults, 49 snapshots, no violation |
| `run_history.py` with two of four nodes of 0.4.0: the default workloads, `shared` and `caches` | 98,283 operations, no violation |
| an unsaved script under ASan: short processes that create files and get signals, beside evictions and unmounts | 4,724 processes, no report, a clean `fsck` |

Of the peak runs, four had the default lease period, two reservations, one read leases and one ASan. Two had a volume from 0.4.0, and one of those its nodes too, with a rolling upgrade.
Three ran only 0.4.0, for comparison. Nine served to isolate bug 3601.

## Limits of the check

- The host's load average was 100 to 640 on 32 cores. So the runs had the peak's concurrency, but at most about 1,300 publishes a second, and say little about waits.
- The checker reported each of five changes that were made to a record: a stale value, a corrupt one, a false `ENOENT`, a false `ETIMEDOUT` and a short size.
- Six kinds of report were errors of the checker or known issues, and it now accepts them: a rename into a missing directory, unsynced writes that a snapshot omits, a directory
  whose creation had an unknown outcome, two faults in a row, and `FIONREAD` on a rejoining node or on 0.4.0.

## Leads

- Release 0.4.0 also falls behind with frees beside a node that keeps opening files which peers delete, because a longer report finds more to pin.
- From reading: the wait for a create's permit has no timeout. Creates took up to 28 s on 24 nodes with faults, but the host was overloaded.
- Not run: 64 nodes, SCSI, files over 1 MiB, and `remove-tree` beside nodes of 0.4.0.
