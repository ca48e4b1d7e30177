# Bug 3643: a running count kept the volume full for users other than root

**Found by** an independent model tester, by reading. It is a remainder of bug 2651.

**Symptom.** A user had filled the volume up to root's reserve. While a count ran, the deletion of 200 MB freed nothing, and writes still gave `ENOSPC`.

**Cause.** The count deleted its snapshot only if no block at all was left, and users cannot use root's reserve.

**Fix.** Once per heartbeat interval, a count checks whether at most 1 MiB is available above the reserve. If so, and its snapshot retains at least 1 MiB, it deletes
the snapshot, and is repeated later. The first fix, f9c8eb64, ignored what the snapshot retains. `quota set` then never ended on a volume that users had filled, which is when it is needed.

**Cost.** One read per heartbeat interval, only in that state. A count does not end while deletions keep refilling such a volume.

**Test.** Case 3643, which failed before. It and `RootReserveTest.CountThatRetainsNothingEndsAtTheReserve` also check that a count without deletions ends on such a volume.
