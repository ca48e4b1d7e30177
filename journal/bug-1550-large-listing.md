# 1550: a listing of 10 million entries times out beside writers

**Found by** an independent model tester.

**Symptom.** The listing gave `ETIMEDOUT`. Without writers it took 2.4 GB, and stalled the node's other calls for 5.8 s.

**Cause.** A listing needs two equal passes within a pause of at most 5 s. A pass kept and sorted a tuple and a body for each leaf, had 128 reads
in flight, and was decoded without yielding.

**Change.** A pass now compares a count and a sum of 128-bit hashes, which an unchanged block adds in one step. A block's bodies share one buffer.
Large passes have up to 1,024 reads in flight, and the decoding yields every 4,096 blocks. These were not measured apart.

One run each through real mounts on modest, on an overloaded machine. The writer creates 10 files a second on another node.

| entries | | whole listing | peak memory | longest `statfs` | beside the writer | its longest create |
| --- | --- | --- | --- | --- | --- | --- |
| 3 million | before | 3.9 s | 644 MiB | 0.68 s | 5.2 s | 1.2 s |
| | after | 3.4 s | 407 MiB | 0.23 s | 4.2 s | 1.0 s |
| 10 million | before, by the tester | 32 s | 2,431 MiB | 5.8 s | `ETIMEDOUT` | |
| | after | 24 s | 1,262 MiB | 0.87 s | **`ETIMEDOUT`** | 5.0 s |

**Open.** Two passes over 10 million entries did not fit in the pause, and the decoded entries alone take about 800 MB.

| option | verdict |
| --- | --- |
| A longer pause | It stalls all of the directory's writers for longer. |
| One pass between two reads of the directory's times | The times can miss a change (bug 1301), and safety would rest on them. |
| Writers list their changed leaves during a listing, as the tester proposed. | The likely fix. Not built. |

**Test.** `SlowPassTest.OpenBugListingTimesOutBesideAWriter` is the expected failure, with 1,500 entries and 20 block reads a second. The mutants `deferred_listing_outcomes` and `listing_block_digest` cover the comparison of passes.
