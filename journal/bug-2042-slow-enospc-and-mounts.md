# 2042: ENOSPC took 23 s on 256 nodes, and simultaneous mounts collided

**Found by** an independent model tester. All figures are single runs in virtual time, on modest with 400 TB and 256 nodes.

**ENOSPC.** Each failing write read the whole region table three times, 79 GB in all. With more than 1,024 regions, a node now skips the search while
the usage counters show no free block outside the pools. `ENOSPC` needs a grace period anyway, after which those counters are current.
That gives 0.7 s and 1.3 GB, nearly all of it the slot table. Smaller volumes still search, which also finds what damaged counters hide.

A tolerance, such as a millionth of the volume, would also spare the search for the last few blocks. But a write would then fail after a
deletion had made room. The tester's hint of one bit per 256 regions would shorten that search; its sectors are reserved, and it is not built.

**Mounts.** Every joining node chose the first free slot, so each round of conflicts admitted one. After eight conflicts a node now chooses at random.
Choosing so after the first would scatter small clusters too. With 512 slots, 256 nodes mount in 1.1 s, and in 4.2 s after a power failure,
of which 3 s are the watch for a cloned host's heartbeats. The tester had measured 4.6 s with 256 slots.

**Test.** `FullLargeVolumeTest.*` and `ManyMountsTest.*`.
