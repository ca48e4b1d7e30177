# Random calls and invariants through real mounts

An independent model tester ran [these programs](../tests/exploration/clients/README.md#random-calls-and-invariants) for 50 minutes, on Linux 7.3
and three nodes. The host's load was 170 to 560 on 32 cores, so no rate was measured, and races had few attempts. Counts are rounded down.

| program | conditions | count | result |
| --- | --- | --- | --- |
| `compare_calls.py` | no fault, also with concurrent queries and with read leases | 90,000 calls | bug 225, and the differences below |
| | through io_uring | 31,000 | none |
| | through bind mounts whose source peers move | 16,000 | none |
| | with a comparison of the timestamps after each call | 8,000 | see below |
| | a thin pool that fills repeatedly | 22,000, of which 990 gave `ENOSPC` | no failed call had an effect |
| | stalls, with `io_timeout=100ms` | 14,000 | none, but no call timed out |
| | takeovers | 4,000 calls, 23 takeovers | only documented kinds of error |
| | overlays | 38,000 | bugs 3620, 3621, 3625 and 3627, and a read-only mount through bug 2508 |
| `race_calls.py` | no fault; a full pool; takeovers | 100,000; 46,000; over 130,000 | bug 3624, and the waits below |
| `race_invariants.py` | logs, a counter under locks, replaced trees and directory times, beside pauses, stalls and signals | over 90,000 checks | no wrong result |
| `rejoin_open_files.py` | 6,000 open files | 4 takeovers | bugs 3622 and 3623 |
| a publisher that was not kept | 1,500 threads, and 200 more that were killed | 3,900 files | no error; a quarter of the creates took over 20 s (bug 3420) |

Programs that peers replace, a loop image that moves between nodes, sockets, FIFOs and `git` worked.

## Differences from ext4 that got no id

- `F_OFD_GETLK` with `F_UNLCK`, which asks for the descriptor's own lock, finds none.
- `fallocate` with `FALLOC_FL_KEEP_SIZE` alone leaves the modification time.
- `chown(path, -1, -1)` by another user once succeeded where ext4 gave `EPERM`, probably for a set-id file.

## A lead: page faults beside a lost lock (3626)

While a lost lock was open, page faults took 9 to 22 s. The host had 1,060 processes. In a PID namespace of its own, the same load had no
such wait in 30 takeovers, so the cause is probably the scan of `/proc` in `HandleHolders::ScanHolders`.
