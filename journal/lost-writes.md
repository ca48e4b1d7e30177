# Reporting another node's lost writes

## Problem

A node died with 5,000 unsynced bytes. A peer's `rename` of the file waited 16 s for the takeover,
under the kernel's directory lock, and then published 0 bytes and succeeded.

## The evidence

A write lock whose holder's journal is closed shows that writes may be lost. The next writer
overwrites it, so something must outlast that.

| option | result |
| --- | --- |
| Remember it in the next writer's memory | Rejected: a third node's `rename` would succeed. |
| Fail the next `write` | Rejected: programs expect write-back errors from `fsync`. |
| Reuse `device_number` of a regular file | Rejected: the released `fsck` and `stat` would show it. |
| One optional byte after the inode's last field | Chosen. The released decoder ignores it. |

## One report was wrong

The first design removed the evidence in a transaction, so that exactly one `fsync`, `rename` or `link` failed.
Unmodified programs defeated it in both directions:

- `shutil.move` and Perl's `move` copy after the one EIO, and a `cp -al` backup consumed it. Half a file was
  published with exit code 0.
- SQLite's rollback of a hot journal got "disk I/O error" twice, and `mv` refused a file that had been synced
  twice, because the second `fsync` kept the lock.
- The writer's node remembered its own losses in memory, and kept refusing a file that a peer had rewritten.
  It also counted an `O_SYNC` write that had not returned.

## The mark

| question | options | choice |
| --- | --- | --- |
| How long do `rename` and `link` fail? | Once; until cleared | Until cleared, on every node. The inode is the only record. |
| Do reads fail? | That would stop every copying mover | No: synced data must stay readable. |
| What stops `shutil.move`? | Nothing; fail reads; fail one `open` | The thread's next `open` fails if it reads the source. |
| What clears the mark? | Truncation to 0 and the user; also an append; any write | Also an append, or no log could be rotated after a crash. A positional write would hide another node's missing region. |
| When does an append clear it? | When it takes the lock; when it commits | When it commits. In the prototype a failed append cleared the mark, and one under a held lock did not. |
| Which `fsync` fails? | The first; all; once per older descriptor | The last, as with Linux's `errseq_t`. A new SQLite connection recovers at once. |
| How is "older" decided? | A flag per handle; a counter; an epoch | An epoch. With the prototype's flag, a second loss of a marked file went unreported, and so did a loss that an append had cleared. A counter cannot be predicted for a void lock that its holder knows to be clean. |

`loss_epoch` takes the four bytes of `device_number`, which a regular file does not use. That was rejected
above, and needs format version 2.

Every `fsync` now releases the write lock, so a synced file is never marked. The prototype's cost, on the modest
profile and a busy machine:

| workload | before | after | CAWs |
| --- | --- | --- | --- |
| create, write, fsync, close, rename | 13 ms | 13–15 ms | 7 → 7 |
| SQLite, rollback journal | 101 ms | 105 ms | 47 → 47 |
| SQLite, WAL | 10.7 ms | 13.8 ms | 3 → 5 |
| append and fsync | 5.1 ms | 8.0 ms | 3 → 5 |

A false mark is now permanent, so the node reads the inode again after it has seen the holder's journal closed:
the holder may have committed in between.

## What is left

- Peers mark a file that was only created, or written with `O_SYNC`, in the last 2 s before a crash. A
  rolled-back database stays marked.
- Java's `REPLACE_EXISTING` and rclone delete the target and then fail. rsync and the rename of a directory
  publish a marked file silently; refusing the latter would take a walk of the tree.
- A script that ignores the error of one `>>` and appends again clears the mark.

## Not waiting under the kernel's locks

| option | result |
| --- | --- |
| EAGAIN after one second, always | Rejected: a healthy holder may need longer for 64 MiB on a slow LUN. |
| Watch the holder's heartbeats | Rejected: two heartbeat intervals pass before silence shows. |
| Reply ESTALE, and wait in the lookups of the repeated path walk | Rejected: the last component's lookup holds the lock too, and a relative path has no other. |
| Watch the holder's flush request record | Chosen. A healthy holder empties it every 10 ms. |

The waiter remembers an unserved record, so only the first call waits, and a program that retries in
a loop does not hold the directory for a second each time.
