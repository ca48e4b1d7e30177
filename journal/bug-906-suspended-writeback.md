# 906: a suspended writeback overwrote a peer's synced write

**Found by** an independent model tester, on Linux 6.12.

**Symptom.** One process stored to a mapping and unmapped it, while another called `ftruncate`. A peer's synced write to other bytes of that page was undone.

**Cause.** That kernel writes back a copy, and marks the page clean. During a truncation, it holds the request in a list of the inode. The drop saw neither a dirty page nor a
request, so the node released the write lock, and the old page arrived afterwards.

**Fix.** Only the holder of the inode lock suspends writeback. So a drop of writable pages passes that lock before it looks for requests, unless a WRITE or its own caller holds it. The wait has
the limits of a pin (108), which do not run during a truncation.

**Test.** `KernelShrinkTest.WritebackThatATruncationSuspendsPrecedesAPeersWrite`.

**Cost.** One more call of the helper per drop of writable pages.
