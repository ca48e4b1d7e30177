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

The report removes the evidence in a transaction, so exactly one call gets it. Keeping it until the
file is truncated would be safer for publishers, but an operator could not move a damaged file aside.
The node that lost the writes knows for certain, and does keep refusing.

The evidence has false positives: a node keeps a clean lock for up to 2 s after a second `fsync` or
an `O_SYNC` write. A node that survives its takeover remembers which of its locks were clean.

`rename` used to flush its source inside the transaction body. That would have lost the report: an
error of the body is validated against the inode, which the report has just changed, so the body
would run again and succeed. The flush is now outside the transaction.

## Not waiting under the kernel's locks

| option | result |
| --- | --- |
| EAGAIN after one second, always | Rejected: a healthy holder may need longer for 64 MiB on a slow LUN. |
| Watch the holder's heartbeats | Rejected: two heartbeat intervals pass before silence shows. |
| Reply ESTALE, and wait in the lookups of the repeated path walk | Rejected: the last component's lookup holds the lock too, and a relative path has no other. |
| Watch the holder's flush request record | Chosen. A healthy holder empties it every 10 ms. |

The waiter remembers an unserved record, so only the first call waits, and a program that retries in
a loop does not hold the directory for a second each time.
