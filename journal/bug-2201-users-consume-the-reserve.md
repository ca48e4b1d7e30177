# Bug 2201: users could use up root's reserve

**Found by** an independent model tester, from the code and then on real mounts.

**Symptom.** One stream of a user left 4.7 MB of a reserve of 145 MB, and root's write of 20 MB got `ENOSPC`.

**Cause.** The check saw only committed blocks, while a stream buffers up to 192 MiB. The code showed four more paths without a check: `O_TMPFILE`,
`fallocate`, a published group of files, and a large published file, whose writes run as root.

**Fix.** A write near the reserve first commits the node's buffered writes, and the other paths are checked. The same stream now leaves 58 MB of 58 MB.
Peers' buffered writes remain invisible, which the known issues say.

**Test.** `RootReserveTest.BufferedWritesLeaveTheReserve` and `EveryKindOfAllocationIsChecked`.
