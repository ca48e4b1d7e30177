# Bug 1526: a dead reader of 10,000 files stalled unrelated writers

**Found by** an independent model tester. 5 to 8 of 400 writers of new files waited 17 s for the takeover of a node that had never opened those files.

**Cause.** Beyond 112 keys in a row, or about 3,500 in all, a key list is a Bloom filter. At 10,000 keys, about 1% of other keys match it.

| option | verdict |
| --- | --- |
| a better filter in the same sector | Rejected. By calculation, 448 bytes give at best 0.1% false matches at that load, and more keys end that too. |
| more rows | Rejected. An upgraded volume has no room, and any fixed size is exceeded. |
| confirm a match in the node's lists of open files | Rejected. They are a heartbeat old, and do not cover directories. |
| **exact fingerprints in blocks of the holder's pool** | Chosen. Plain writes there are already safe, and a recovery frees them. A checksum in the list makes every failure fall back to the filter. |

[Keys](../docs/internals/keys.md#overflow) has the rules. The allocator counts these blocks as retained, because a refill waits for the commit of other taken blocks.

**Tests.** `KeyOverflowTest`, with three mutants.

**Cost.** None up to 112 keys in a row. Beyond that, the holder writes the blocks once per 29 new keys of the row, and a peer reads them for each match of the filter.

## Bug 1905: the tester's script still failed, also in its control

**Fixed later,** by [queues per record](bug-1905-own-transactions-abort-each-other.md). With only the fix above, 207 to 232 of its 400 writers waited over 8 s, and up to 18.7 s. With 500 open files and so no filter, 175 to 274 did. An unoptimized build passed, in one run.

The waits begin together, 10 s after the start, and end at about 15 a second, also before the takeover. The node used 18 s of CPU time in one such run.
The likely cause, which no profile has confirmed: each background commit frees a last block of the same group, so 400 transactions of one node conflict, and all repeat their
attempts after each commit. Runs that started a process meanwhile proved nothing, because its close of the inherited descriptors commits the files one by one.

With those queues, the script passes: none of 400 writers waited for the takeover, and the longest write took 4.2 s on an overloaded host.

**Left open.** The fingerprints need blocks. A node that kept them on a full volume would withhold the space that writers wait for, so it falls back to the filter, which only delays.
