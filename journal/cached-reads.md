# Reads, streams and advisory locks from memory

## Problem

Each `read` took a round trip for the inode, and each lock or unlock a transaction. A serial stream was limited to 1 MiB per
round trip, and 300 SQLite queries took 572 times as long as on a local disk.

## When to take the key

A key costs the next writer a recall: up to 100 ms, or a takeover.

| option | result |
| --- | --- |
| At every open | No CAW of its own, but a program that reopens a growing file would cause a recall per handover. Not built. |
| Only after repeated reads | A tile gains nothing. |
| **At the open of a settled file, else after 8 reads, with backoff** | Chosen. A file of one extent is also loaded during its open. |
| Keep keys after `close` | In the prototype, 4,091 round trips of imports became 3,777. Omitted. |
| The kernel's page cache | In the prototype it tore reads, and a cold scan took 3.3 times local against 3.8. Rejected. |

An open's CAW cannot go: the kernel uses its cached size without asking, and a late plain write would erase the other keys
of its sector. The removal's can. A node that stores six or more keys a second now leaves it to the row's next store: at 9 tiles/s
per node, a tile read takes 1.31 CAWs, where a removal at each heartbeat gives 1.87 by calculation.

**`fstat` still reads the inode.** The prototype answered it from memory, wrongly: `chmod`, `link`, `rename` and `unlink` take
no write lock. Making them recall would add a round trip to each publish, and make `unlink` wait for a dead reader. A flag in
the inode could confine that to files that are polled with `fstat`; it was not built.

## Streams

`lab_load --threads 0 --copy-us 300`, in virtual time, one run each. A node takes no CPU time there; 300 us per MiB stands for
its copies and caps a stream at 3.18 GB/s. With the default of 550 us the cap is 1.81, and a read reaches 1.59 to 1.78.

| GB/s | modest | slow |
| --- | --- | --- |
| one cold read, scenes of 200 MB; 2 GB | 2.63; 3.11 | |
| 16 serial reads, leases on; off | 3.42; 3.41 | 3.43; 2.56 (at 550 us) |

A commit stops a writer for about seven round trips:

| commit interval, modest | one stream, 200 MB; 2 GB | 2; 4 streams of a node |
| --- | --- | --- |
| 64 MiB | 2.11; 2.25 | 2.88; 3.11 |
| 128 MiB | 2.31; 2.64 | |
| 192 MiB | 2.57; 2.80 | 2.75; 2.69 |
| 256 MiB, a whole pool | 2.57; 2.50 | |

So only a node's sole stream gets 192 MiB. Committing beside further writes would need two buffers per file, and was not built.

Writes from unaligned buffers committed after each MiB, because the kernel splits them inside a block whose chunk was then
sealed. Through a mount on an overloaded machine they went from 0.10 GB/s to the 0.32 to 0.39 of aligned ones. Reads had the
same flaw: the first part evicted the extent that the last 48 bytes needed.

## Lock delegations

| option | result |
| --- | --- |
| Shared locks under the page key | Every exclusive lock would have to read the key table, and a sole writer would gain nothing. |
| **A delegation as an entry of the lock list** | Chosen. Only a request that conflicts with it recalls. |

## Programs

Two mounts on modest, unprivileged, Python, read on the node that did not write. Three alternated runs in seconds, on 32 cores
with a load average near 80.

| | 6eb1039 | leases off | leases on |
| --- | --- | --- | --- |
| SQLite scan of 3,000 rows | 1.90, 2.24, 2.03 | 2.04, 3.18, 2.01 | 0.11, 0.16, 0.12 |
| 300 queries | 10.6, 10.9, 10.3 | 9.5, 9.9, 9.5 | 1.43, 1.49, 1.64 |
| read 100 tiles | 1.61, 1.28, 1.42 | 1.01, 0.96, 0.90 | 0.74, 0.72, 0.76 |

The middle column includes directory keys. A query still calls `fstat` and looks for its journal files. With the LUN limited to
60 MB/s, an ingest ran at 44, 39 and 43 MB/s alone, and at 41, 44 and 42 beside a peer that followed the file.
