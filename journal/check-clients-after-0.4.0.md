# Check of the clients and connectors after 0.4.0

An independent model tester ran these checks on the disk server, with Linux 7.3 and a heavily loaded machine. The code was that of
release 0.4.0, except for the last run of each load, which used commit 8fdd9007.

## Finds

| bug | result |
| --- | --- |
| [2922](bug-2922-timeout-hides-sqlite-journal.md) | With `io_timeout`, an outage makes SQLite skip its recovery and keep half of a transaction. |
| [2920](bug-2920-mount-with-closed-descriptor.md) | A node that starts with a closed standard descriptor loses its helper, and calls hang. |
| [2924](bug-2924-time-namespace-hides-node.md) | A mount in another time namespace takes over the running node of the same name. |
| [2925](bug-2925-waiting-calls-use-all-descriptors.md) | Waiting calls use all of a node's descriptors, and other calls give `EACCES`. |
| [2923](bug-2923-wait-for-batch-memory.md) | The wait for batch memory starves large batches, ignores SIGKILL and times out in an outage. |
| [2921](bug-2921-failed-mount-exits-with-zero.md) | A failed mount exits with 0 if SIGCHLD is ignored. |

All six came from reading the code and trying the suspected case. The loads found none.

## Loads

[`tests/exploration/clients`](../tests/exploration/clients/README.md) has both. No run had a violation, and each ended with a clean `fsck --verify-data`.
The settings included reservations, read leases and, for `run_load.py`, `io_timeout` of 200 ms to 1 s.

| program | runs | faults | successful calls |
| --- | --- | --- | --- |
| `run_load.py` | 6 | 255 | 131,099 files of the library, 23,650 of `O_TMPFILE`, 40,607 reads, 15,981 jobs and 1,310 SQLite commits |
| `run_sqlite.py`, in the modes `wal`, `delete`, `truncate` and `persist` | 8 | 225 | 249 writes and 3,636 reads |

The first two runs of `run_load.py` did not check that a call with `EIO` has no late effect. Its checker of published files reported each of five handmade wrong histories.
With faults on only one node, the other nodes' connections to a WAL database got no I/O error and no SIGBUS.

## Single checks that passed

Their scripts are not kept.

| subject | amount |
| --- | --- |
| the library, `O_TMPFILE`, renames and listings on two nodes with read leases, against a model | 13,800 steps |
| modes, groups and ACLs from the library and `O_TMPFILE`, against `open` | 180 combinations |
| an `O_TMPFILE` descriptor after its link, with a peer's writes, locks and unlink | 72 combinations |
| times of new files before and after `close`, on both nodes | 500 random sequences |
| the library at its size limits, at a quota, on a full volume, beside snapshots and after a takeover | one run each |
| the job queue's recipe, with nine workers and short pauses | 7,496 jobs, each taken once |
| fio, verified on a peer | 13 engine settings with 4 patterns each |
| git from three nodes into one repository, with `gc` | 23 pushes |
| rsync with six sets of options, tar, GDAL with eight formats, and `mkfs.ext4` of an image | one run each, across nodes |
| `mount -t diskbound` | 11 sets of options and paths |

## Leads

- `mount -t diskbound -o X-mount.subdir=DIRECTORY` mounts the volume's root without a message (util-linux 2.38).
- With WAL writers on all three nodes, only 7 writes succeeded in 38 s without faults. They may exclude each other without a winner.
- With the rollback journal and a busy timeout of 1 s, half of the writes gave `SQLITE_BUSY`. Repeat that on an idle machine.
- publishing.md says that later mounts are ignored, but the library reads the mount table again after a change.
- With an `RLIMIT_FSIZE` of 0, a whole batch gives `EFBIG`, even for empty files. From reading, a C program gets SIGXFSZ.
- From reading, a batch whose write fails with `EFAULT` keeps its memory until the publisher's next batch or its close.
- Other programs that take any error of `stat` for a missing file may share bug 2922.
- Go programs, core dumps onto the volume, other kernels and a SCSI LUN were not tested.
