# Bug 1301: a directory's time missed a change after a `stat` on a full thin pool

**Found by** an independent model tester.

**Symptom.** A directory changed, a peer called `stat` while the pool was full, and space returned. A second change within 1 s of the first kept the times.

**Cause.** `ObserveDirectory` returned the stored times when the LUN refused to mark them as observed. A change skips unobserved times that are under 1 s old.

**Fix.** After the refusal, the call waits until the times are 1 s old, and tries the mark again.

**Rejected.** Reporting the current time would make the times go backwards when space returns.

**Test.** `tests/regression/bug_1301_directory_time_on_full_thin_pool.py`.

**Cost.** While the pool is full, such a `stat` waits for up to 1 s.

**Limits, by reading.** The wait assumes equal clocks. A change can also be missed if the pool accepts another during the wait, refuses the
second mark, and accepts that change, all within 1 s.
