# Writes to fragmented free space

## Problem

A write reserved all its blocks in the window, which holds 64 groups. With about three free blocks in each
group, `statfs` offered 751 blocks and a write of 1,000,000 bytes failed with `ENOSPC`. A window of two
records, which tests use, could not even hold the node reserve of 16 blocks.

## Options

Only the last one was built.

| option | verdict |
| --- | --- |
| More window records | Changes the format, and does not help existing volumes. |
| Offer less in `statfs` | The space stays unusable. |
| Commit the write in parts | Peers and crashes would see a part, and an error midway would have an effect. |
| Give each five extents to a garbage inode, and move all to the file at the end | Atomic, but 1 MiB needs 52 more blocks and 52 entries of the orphan queue. |
| **One staging inode with a tree** | Chosen. Atomic, and 1 MiB needs four temporary blocks. |

The staging inode is an ordinary garbage inode that the writer holds open, so the format, recovery and `fsck`
are unchanged. Each step needs one free block in the window. The file's new tree nodes are staged like its
data. `Reserve` returns a partial reservation as soon as an idle window cannot grow, without a heartbeat round.

## Result

Two mounts, an in-memory disk server of 1,200 MiB without added latency, on a shared 32-core machine. The volume
was filled with one file, and 800 single blocks were punched out at a constant stride. One run each:

| binary | three writes of about 1,000,000 bytes, each with `fsync` | offered afterwards |
| --- | --- | --- |
| before | `ENOSPC` after 1.14, 1.70 and 0.49 s | 748 blocks |
| after | 41, 41 and 52 ms; the peer read the same bytes | 4 blocks |

Inodes and tree nodes come out of the offered blocks, as before.

## A wrong guess

I expected a write that fits in the window to need nothing new. `OverwritesOfEverySizeComplete` and
`ConcurrentStreamsOfAnyWriteSizeComplete` were written to check that, and one gave `EAGAIN` and a run hung.
The data occupied every record, and the commit waited for tree nodes that the window had no room for. The
reservation had assumed one node per 128 blocks. A write now also sets aside the nodes that the number of
runs in the window implies, and is staged if the window lacks them.
