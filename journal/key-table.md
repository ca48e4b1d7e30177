# The key table and the recall protocol

**Problem.** A writer cannot tell whether a silent peer has mapped or opened a file. 31 kernel I/O cases gave wrong data at 6eb1039.
Without clocks, either openers write or writers wait for everyone.

| option | first open | reopening for update | a dead reader blocks |
| --- | --- | --- | --- |
| a mutable flag and a grace period | free | 2 to 3 s per file | every such writer |
| holders listed in the inode | 2 CAWs, 2 round trips | free | its files |
| one Bloom filter per node (prototype) | 1 round trip | 1 read | its files, and 19% of others at 1,000 keys |
| **32 rows of fingerprints per node** | 1 round trip | 1 read | its files |

Figures below are from real mounts of `cluster up --profile modest --memory` on a 32-core machine with a load of 30 to 80, with
300 calls on 32 KiB files. Times vary by about 15%; command counts do not.

## CAW or plain write for size keys

| three alternated runs | CAW (chosen) | plain write | 6eb1039, one run |
| --- | --- | --- | --- |
| first open and read, ms | 6.1, 7.2, 7.1 | 7.2, 7.2, 7.4 | 5.4 |
| its key commands | 1.2 CAWs | 1.2 writes | 0 |
| first open and map, ms | 10.3, 11.4, 11.6 | 11.3, 11.7, 11.8 | 6.8 |
| CAWs per publish, `O_WRONLY` or `O_RDWR` | 6.95 to 6.97 | 6.92 to 6.96 | 6.96 |

The plain variant replaced `Swap` by `Write` in `OwnedSector::Replace`, without failure handling. It gains no latency. It would need
sectors apart from the locks, a drain or a revocation after each unknown outcome, and a quarantine of every unfenced slot.
`MUTATE_PLAIN_WRITES` in `spec/key_row.pml` shows the loss of a key without those.

**The price:** sparse opens also pay a CAW for the removal. Reading every one of 556 tiles a second takes about 6% of the modest
profile's 20,000 CAWs/s, and that rate bounds first opens. Removing keys later would halve this, but each stale key costs a writer a recall.

## Creates with O_RDWR

`mkstemp` gives a readable descriptor, which outlives the write lock from `fsync` to `close`.

| option | why not |
| --- | --- |
| a key per create | one more CAW per publish |
| keep the lock until `close` | two more CAWs |
| name the creator in the inode | every later writer recalls it, for as long as it is mounted |
| one fingerprint for many files | a reader of one delays writers of all |
| **keys for 96 allocation ids chosen in advance** | chosen; a peer that changes such a file soon afterwards recalls its creator |

## A reader that follows a stream

One node writes 1 MiB at a time for 6 s, and another repeats `fstat` and `read`, or `sendfile`. Ingest in MiB/s, alternated:

| | alone | `read` | `sendfile` | MiB that `read` got |
| --- | --- | --- | --- | --- |
| 6eb1039 | 100 | 70% less | | |
| hold the lock for 1 s | 75, 89, 85, 87 | 72, 81, 79, 76 | 71, 78, 77, 83 | 142 to 154 |
| also yield for at most 20 ms | 77, 99, 102, 96 | 75, 99, 92, 96 | 88, 96, 94, 98 | 4 to 23 |

The mean loss is 8% and then 3%; the worst pairs are 13% and 9.8%. The yield was 12 times the latency, which the stream's own data
inflates. The reader pays: it advances only during yields, and catches up when the writer pauses. Serving readers by a commit that keeps the
lock would be cheaper, but shows them part of a large `write`. The 64 MiB commits had that fault too, so they now leave `lock_epoch` alone.

## Mistakes

- A stream never ended while 8-byte writes continued, so every read of that file took 1 s. It now ends after a hold with under 1 MiB.
- The prototype's request records did not name their holder, so a paused previous owner of a slot could acknowledge its successor's
  recall. An emptied, damaged record also looked like an acknowledgement.
- Zeros meant "no keys" at first, so a zeroed sector dropped locks silently. `mkfs` now writes empty records.
- The prototype skipped the drop of pages under the write lock, which a node can take between its rejoin and its refresh.
- 3 of 400 seeds with size keys failed a committed truncation or write with EIO, because the push timed out. Such a call now keeps waiting.
- The mutant `refresh_after_rejoin` passed its test at first: the ended incarnation still served the old request.
