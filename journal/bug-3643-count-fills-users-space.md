# Bug 3643: a running count kept the volume full for users other than root

**Found by** an independent model tester, by reading. It is a remainder of bug 2651.

**Symptom.** A user had filled the volume up to root's reserve. While a count ran, the deletion of 200 MB freed nothing, and writes still gave `ENOSPC`.

**Cause.** The count deleted its snapshot only if no block at all was left, and users cannot use root's reserve.

**Fix.** Once per heartbeat interval, a count checks whether at most 1 MiB is available above the reserve. If so, and its snapshot retains at least 1 MiB, it deletes
the snapshot, and is repeated later. The first fix, f9c8eb64, ignored what the snapshot retains. `quota set` then never ended on a volume that users had filled, which is when it is needed.

**Cost.** One read per heartbeat interval, only in that state. A count does not end while deletions keep refilling such a volume.

**Test.** Case 3643, which failed before. It and `RootReserveTest.CountThatRetainsNothingEndsAtTheReserve` also check that a count without deletions ends on such a volume.
`RootReserveTest.CountReleasesDeletedFilesAtTheReserve` tests the release, with a mutant.

**The count that never ends** stays open. If more is deleted and written during a count than is available, a snapshot cannot both last and leave that space to the writers.

| option | verdict |
| --- | --- |
| Keep the snapshot after a few releases | Users then get `ENOSPC` for the duration of a count, which is [bug 3842](bug-3842-count-causes-enospc.md). |
| Continue the walk in a new snapshot | The counters do not say whether a change was in the counted part, so the sum would be inexact. |
| Retain only inodes and buckets, and free the data | This would end it. A node of 0.4.0 retains all data of any snapshot, and `fsck` expects that, so it needs format 4. |
