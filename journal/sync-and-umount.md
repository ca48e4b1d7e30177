# sync, syncfs and umount

## Problem

`sync -f` succeeded at once, and a kill of the node then lost all 100,000 written bytes. `umount` returned before the
node had committed the stores to a mapping. The kernel sends SYNCFS and DESTROY only to `fuseblk` and virtiofs mounts.

## Options

| option | verdict |
| --- | --- |
| Commit every write | Not built: two round trips per `write`. `-o sync` does it. |
| `fuseblk` on the LUN | Not built. The disk server has no block device, and the kernel opens the source exclusively. |
| `fuseblk` on a loop device, through libfuse's `blkdev` | Not built. The mount table would show `/dev/loopN`, which `mount -a` and `umount DEVICE` do not find. |
| The same, with the superblock created by a thread whose private root has the loop device at the volume's location | Chosen. The loop device is empty and clears itself. |

libfuse answers SYNCFS with `ENOSYS`, which turns it off, so the session rewrites it as an FSYNCDIR of node id 0.
The reply to DESTROY is held until the node has left.

## Consequences

- On SIGTERM the node must close its connection before it unmounts, or it would wait for its own reply to DESTROY.
  It keeps the loop device open until then, so that no later mount at the same path has its device number.
- `umount`, even a lazy one of an idle mount, and the host's `sync` wait for a paused node. `cluster down`
  therefore unmounts its nodes concurrently.
- RELEASE is synchronous on `fuseblk`, so the last `close` of a file waits for one more reply.
- `syncfs` fails while a writable descriptor has lost writes. Reporting each loss once would let the host's `sync`,
  which ignores errors, consume the report.
- The commit releases the write lock, as that of `fsync` does. It first kept the lock, and after a crash peers
  then refused to rename a file that had lost nothing.
- `syncfs_durability` and `sync_durability`, which kill the node after the call, pass on Linux 7.3.
- Without root or a loop device the mount is plain `fuse`, as before. Linux 6.1 sends DESTROY but no SYNCFS.
