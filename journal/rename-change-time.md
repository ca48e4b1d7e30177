# rename advances the change time, and a publish does not pay for it

## Problem

`rename` left the file's change time alone, to save the publish an intent on the inode. `tar -g` takes a file whose
times precede the last backup for unchanged. So after an older file had replaced a product, the restore gave the
previous product, and every step exited with 0. `tests/posix/programs/incremental_tar.sh` reproduces it.

## Options

| option | verdict |
| --- | --- |
| Write the inode in every rename | 8 CAWs per publish instead of 7, and the LUN's CAW rate is the cluster's limit. |
| Store the time in the directory entry | `fstat` has no name, and a file can have several. |
| **The first `fsync` of a new file postdates the change time by 250 ms** | That commit writes the inode anyway. A prototype measured 6.95 CAWs per publish with and without it. |

A rename skips the inode if this node stored that time, has neither reported it nor used it for another rename, and
it is still in the future. The time is then not earlier than the rename. Any other rename adds one intent to its
prepare, and no round trip. `close` does not postdate, or every copied file would have a time in the future.

## A trap

A write took its modification time from the instant after the change time, to survive clock skew. With postdating,
a write after `fsync` would have had a modification time 250 ms ahead, which `make` compares with other files. The
two times now advance separately, and each buffered write adds a nanosecond to a change time that is ahead.

## What remains

A peer that calls `stat` on the temporary name within those 250 ms sees no change at the rename. A backup that
starts within them copies the file once more than necessary.
