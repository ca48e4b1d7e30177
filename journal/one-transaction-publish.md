# Publishing in one transaction

## The problem

Create, write, `fsync` and rename are three transactions and about ten FUSE requests. A prototype that put the data, the
inode and the entry into one transaction reached, with 64 nodes, 80,600 tiles/s through `O_TMPFILE` and 140,300 without
FUSE, against 47,500, and 10,900 against 3,160 on modest. It implemented only the requests of the benchmark.

The roofline on modest is 20,000 CAWs/s over one intent per file. On flash it is 6.4 GB/s over 34 KiB, about 180,000
files/s, which on 32 cores leaves 175 µs per file for the node, the disk server and the client together.

## Where an unnamed file lives

| option | verdict |
| --- | --- |
| A buffer in the FUSE front end, as in the prototype | Every call needs a second implementation that the simulator does not run, and the inode number changes at the link. |
| An orphan from the `open` on | Simple, but three transactions again. |
| **A `WriteBuffer` whose inode has not been stored** | Chosen. Reservations, `ENOSPC`, background writes, relocation and lost writes are the existing code, and a file of up to 64 MiB still takes one transaction. Any commit but the link's stores an orphan. |

The inode number is a block, so the `open` takes one from the pool, and nothing can replace it. Three rules follow:

- After a write to it has timed out, the next attempt first drains the device. If that is impossible, or the LUN refuses
  the block, `linkat` fails with `EIO`. An indirection from inode numbers to blocks would avoid that, in every table of
  the node and the front end.
- An aborted link leaves a valid image with one link in a free block. A second `linkat` through an `O_PATH` descriptor
  would give it an entry. So the node remembers each unnamed inode until the kernel forgets it.
- A takeover loses the file, like unsynced writes.

A stored file goes to a pin list and not to the orphan queue. A queued orphan can be in the allocation log, in a queue
record or in any reclaimer's memory, and none of those expects it to get a link. A pin list is doubly linked, and no
reclaimer reads it. If a peer has emptied the list, which it does only for a slot that it saw without an owner, the link
fails with `EIO`.

Seed 63005457 found that other calls gave `ESTALE` once the peer had freed such a file: without a write lock, its handle
survives the takeover. Failing all of those handles would also end scratch files that are still intact. So `RunCall` converts `ESTALE`
to `EIO` for any call on an open unnamed file of an earlier incarnation.

libfuse 3.14 does not know `FUSE_TMPFILE`. The request has the layout of `FUSE_CREATE`, so the session changes its opcode.

## A wrong guess: several files per transaction

The first version (commit 1cd4947) put eight files into one transaction, to share the commit and the data write. It
assumed 1% of conflicts per file. A saturated LUN keeps intents pending for long, and a young tree has few leaves, so 5 to
10% of the CAWs miscompared, and each conflict placed and removed eight intents.

All runs: 8 mounts, unprivileged, verified, 32 KiB mean, 127 directories, `bench publish --interface library --threads 2`,
on a 32-core machine with a load average of 40 to 80. They are single runs, so only the counts mean much. "Modest / 8" is
`--latency 1ms --bandwidth 437M --caw-rate 2500` for 8 s, and "flash / 8" is `--latency 200us --bandwidth 800M` for
60,000 files.

| files per transaction | modest / 8: CAWs per file, z/x/y | flat | flash / 8: CAWs per file | node µs per file, two runs |
| --- | --- | --- | --- | --- |
| 16 | 3.65 | 3.34 | | |
| 8 | 3.21 | 2.80 | 1.85 | 214, 156 |
| 4 | 2.41 | 2.15 | 1.57 | 182, 151 |
| **1** | 1.67 | 1.50 | 1.38 | 158, 179 |

Committing a transaction without its conflicting leaves was considered. It would split runs that the allocation log has
already made room for, and group commit shares the same CAW without it.

| further change, modest / 8, z/x/y | effect by itself |
| --- | --- |
| directory keys resolve the paths | 12.9 reads per file become 8.1, with eight files per transaction |
| the inode joins the write of its data | 2.35 writes become 1.35 |
| commits wait while CAWs queue | 1.67 CAWs become 1.35; commits per file 0.42 become 0.18 |
| 16 transactions per node at a time | 1.33 CAWs with 2 or 4 threads. With 8, 12, 24 and 40 at a time: 1.39, 1.37, 1.46 and 1.69 |

The result, in 10 s runs, is 1,810 to 1,840 files/s for z/x/y and 2,060 for one directory (1.19 CAWs), of 2,500. Beyond
the intent, a file costs about 0.18 commits, 0.07 updates of directory times, 0.04 miscompares and 0.03 pool and key
records. `O_TMPFILE` with 16 threads takes 1.65 CAWs, because the kernel runs one link per directory at a time.

## The mount or a shared-memory ring

The library writes a batch to an `O_TMPFILE` descriptor and sends one `ioctl`. A ring in shared memory, as in 3FS, was not
built; this comparison rests on a profile of a node that took 126 µs per file.

| | the mount | a ring |
| --- | --- | --- |
| requests | about three per batch | none, or one wake-up |
| copies before the socket | three: the kernel's, into the batch, and into whole blocks | one: a client could change shared memory between the checksum and the write |
| share of the node's profile | 5% for the kernel's copy and its page pinning, and about 3% for the second copy | at most those 8% less |
| credentials, read-only mounts, containers | from the kernel, for each call | need a socket, and rules of their own |
| a client or node that dies | `RELEASE`, `ENOTCONN` | needs detection and cleanup |

The disk server took more time per file than the node, so a ring could gain about 3% in all.

An `ioctl` on the directory itself would need no write permission on it, but would bypass a read-only bind mount. The node
resolves paths below the directory without the kernel, so for the same reason it refuses the names of nested mount points.
The first version missed mounts made after the publisher's open, and those in a `chroot` inside the volume. The library now
polls its mount table before each batch, and reopens the channel after a change. The node does not keep that descriptor:
it pins the mount namespace, so its close could wait for the node's own reply to DESTROY.
