# Bug 1301: a directory's time missed a change after a `stat` on a full thin pool

**Found by** an independent model tester.

**Symptom.** A directory changed, a peer called `stat` while the pool was full, and space returned. A second change within 1 s of the first kept the times.

**Cause.** `ObserveDirectory` returned the stored times when the LUN refused to mark them as observed. A change skips unobserved times that are under 1 s old.

**Fix.** After the refusal, the call waits until the times are 1 s old, and tries the mark again.

**Rejected.** Reporting the current time would make the times go backwards when space returns.

**Test.** `tests/regression/bug_1301_directory_time_on_full_thin_pool.py`.

**Cost.** While the pool is full, such a `stat` waits for up to 1 s.

**Second fix.** If the times advanced during the wait and the second mark was refused too, the call returned the new, unmarked times, and the next
change kept them. It now waits for each new value, and fails with `ENOSPC` at the fourth.
`FullThinPoolTest.DirectoryTimeShowsAChangeThatFollowsAnUnmarkedStat` failed before that.

**Limits, by reading.** The wait assumes equal clocks. A host whose clock is *d* behind takes the times for recent until they are *d* + 1 s old. Only a
write can tell it of the `stat`, and the LUN refuses that, which breaks [a stated assumption](array-assumptions.md).
