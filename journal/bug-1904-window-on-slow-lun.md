# Bug 1904: one writer gets 60% of a slow LUN

**Found by** running `StreamSchedulerTest.TurnsAreLongWhileSpaceIsShort` with the seeds 2 to 11. Four of them miss its limit of 2 s; the last write starts at up to 2.4 s.

**The scheduler is right.** In the two failures that were traced, the second file's first write waits until the first file is past 144 MiB, so the turn is long.

**Cause.** The leader takes 17 ms per MiB instead of 10, for long phases. The window for data writes stays at its minimum, so one part of 128 KiB is in flight.
A small write has set the base latency to 1.04 to 1.14 ms. At 100 MiB/s, a part takes 2.4 ms on an idle LUN, and `CongestionWindow` counts the part's own transfer as
a queue, close to its threshold of 1.5 ms. In a seed that passes, the base latency is 1.7 to 2.0 ms.

**Not fixed.** It changes no result, and needs a LUN on which one part takes about as long as that threshold. At the lab's 3.5 GB/s a part takes 0.04 ms.
A base latency for each size of command would remove it, but changes the control loop of the main job, which would have to be measured again.
