# Bug 1904: one writer gets 60% of a slow LUN

**Found by** running `StreamSchedulerTest.TurnsAreLongWhileSpaceIsShort` with the seeds 2 to 11. Four of them missed its limit of 2 s; the last write started at up to 2.4 s.

**The scheduler is right.** In the two failures that were traced, the second file's first write waited until the first file was past 144 MiB, so the turn was long.
`HasUsedTurn` ends a turn early if there is no waiter, but the same stream then becomes the leader again without suspending.

**Cause.** The leader took 17 ms per MiB instead of 10, for long phases. The window for data writes stayed at its minimum, so one part of 128 KiB was in flight.
A small write had set the base latency to 1.04 to 1.14 ms. At 100 MiB/s, a part takes 2.4 ms on an idle LUN, and `CongestionWindow` counted the part's own transfer as
a queue, close to its threshold of 1.5 ms. At the lab's 3.5 GB/s a part's transfer takes 0.04 ms.

| option | verdict |
| --- | --- |
| A base latency for each size of command | Not built. Each would get fewer samples of the emptied queue, and could creep upward. |
| Add a part's transfer time to the share of the bandwidth | Not built. That share is divided by all live nodes, and the estimate takes seconds. |
| **For a period of large commands, the base latency is at least the lowest round trip that such a command ever had** | Chosen. A minimum of all time cannot creep, and a load of one size is unaffected. |

**Result.** The unchanged test passes with the seeds 1 to 16; its first file ends after 1.76 to 1.93 s, of which 1.7 s are the minimum.
If the LUN's latency later rises for good, the bound has no effect until the next mount.
`lab_load --volume-gb 400000 --old-tiles unlink --cached-paths --warmup 3 --duration 6` prints the same figures with and without the bound: on modest with three seeds,
on slow, and with 4,000 MB/s offered.

**Test.** `AdmissionLoadTest.OneNodeFillsASlowLunAfterASmallWrite`.
