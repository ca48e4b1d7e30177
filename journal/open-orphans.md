# Open, unlinked files without a limit

## Problem

A process created, unlinked and wrote 600 files of 60 KiB and kept them open. With no fault, 288
descriptors returned ESTALE. The open lists chose a record by `block % 64`, files of one size have
their inodes at a constant stride, and a full record dropped the rest. The same kind had three more
cases: more than 4,992 open files, a damaged record that was read as empty, and 19,968 open orphans
that fill a queue, after which `unlink` fails.

## Options

Only the last one was built. The numbers for the others are arithmetic.

| option | why not |
| --- | --- |
| Treat every inode of an overflowing record as open | Safe, but stops all reclamation for as long as the files stay open. |
| A Bloom filter in the 64 records | They have 240,000 bits. A million keys set nearly all of them. |
| Publish one hash range per heartbeat | A million files take 200 heartbeats of 64 CAWs each, and a queue fills long before that. |
| Lists in allocated blocks | `open` and `unlink` would need free space, and the queue still fills. |
| Move open orphans to a list that is linked through their inodes | Chosen. |

## Design

A regular file does not use the 14 bytes of `Inode::parent`, and format 1 leaves six sectors of each
slot's area unused. Five of them are now list heads, and `parent` holds both links. **Pinning** moves
an orphan from a queue to a list in one transaction, and allocates nothing. Unpinning makes it a new
orphan, which waits for a new round. So any node may unpin anything at any time, and nothing has to
count the nodes that have a file open: the next one protects it during that round.

- A node whose files do not fit its open lists, or whose lists are damaged, publishes no files. It
  reads all queues and pins its open orphans before each increment of its heartbeat count. Rounds
  already wait for that count, so the protocol needed no new field.
- If it cannot read or change a queue record, it names the record in its slot, and nobody frees from it.
- The owner of a queue pins the listed open orphans once they fill a quarter of it.
- Peers, or the slot's next owner, empty the lists of a node that has left.

A singly linked list would need the predecessors in memory, and a walk before a peer could remove
anything. Five heads let a new owner pin while it empties an inherited list, and avoid a damaged one.

An orphan can now leave a queue and return to the same record, where an entry whose round has ended
would free it too early. So a node does not unpin a block that it still counts in its own queue, and
a release from another slot's queue confirms that the slot has had no new owner.

## Measurements

One run in the simulator: two nodes, default record counts, 50 to 500 µs each way, one thread, empty
files, and the write checker off. Node 1 creates and holds each file, and node 0 unlinks it.

| step | virtual time | result |
| --- | ---: | --- |
| create and unlink 1,000,000 | 2,434 s | no error; the slowest `unlink` took 5 ms |
| idle with all of them open | 100 s | 7 commands and 5.5 ms of processor time per second, for both nodes and the LUN |
| create and unlink 50,000 closed files | 100 s | all freed 10 s later |
| read through every handle | 367 s | no error; `fsck` found 1,000,000 orphans and no problem |
| close every second file | 122 s | 500,000 freed |
| kill node 1 | 328 s | 500,000 freed |

The last step is slower because a peer must follow the links one read at a time. A pinning node
reads 256 KiB per mounted node at each heartbeat, which would be 16 MiB/s with 64 nodes. That was
not measured.

One run on real mounts (default disk server, 4 TB, 6 s lease): the previous release unlinked 17,697
files that a new node held open. All stayed readable, and all were freed 5.5 s after they were closed.

## What went wrong

- The first run with a million files did not finish its first step in seven minutes. The time was in
  the simulator's write checker, which visits every intent of an incarnation at each commit.
- The first test of a corrupt open list passed without the fix. It corrupted one of two records, and
  failed as intended only once it corrupted both.
- `OpenOrphanTest.SurvivesWhileItsNodeCannotPublishTheOpenLists` refuses reads, which now makes the
  node pin. The rule that it was written for needed a new test, in which the reads get no answer.
