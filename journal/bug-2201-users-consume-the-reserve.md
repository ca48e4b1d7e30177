# Bug 2201: users could use up root's reserve

**Found by** an independent model tester, from the code and then on real mounts.

**Symptom.** One stream of a user left 4.7 MB of a reserve of 145 MB, and root's write of 20 MB got `ENOSPC`.

**Cause.** The check saw only committed blocks, while a stream buffers up to 192 MiB. The code showed four more paths without a check: `O_TMPFILE`,
`fallocate`, a published group of files, and a large published file, whose writes run as root.

**Fix.** A write near the reserve first commits the node's buffered writes, and the other paths are checked. The same stream now leaves 58 MB of 58 MB.

**Test.** `RootReserveTest.BufferedWritesLeaveTheReserve` and `EveryKindOfAllocationIsChecked`.

## Several nodes

A node still learnt of its peers' writes only from their heartbeats. Near the reserve it now reads their journals, which have the committed usage, after each
allowance of reserve / 16*N*, and commits its own writes first.

An allowance that is a share of the remaining space would need fewer reads. But an idle node would keep its large share while the others use up that space.
The reads start only 4 GB above the reserve, since 256 nodes would otherwise read 65,000 journals a second for much longer.

**Tests.** `RootReserveTest.WritersOnTwoNodesLeaveTheReserve`, and case 2201. Its heartbeat interval is now 3 s instead of 30 s, because `ENOSPC` takes a grace period.

**Cost.** Within those 4 GB, users other than root pay one read per peer for each allowance, and at least one per heartbeat interval.
