# Bug 3626: beside a lost lock, calls wait for a scan of all the host's descriptors

**State:** open. No fix has been tried. **Found by** an independent model tester, and in a run of the real-time tests on the same host.

**Symptom.** The host had a load average of 300, over 1,000 processes, and probably one with over 100,000 descriptors. After a takeover, page faults waited for 9 to 22 s. Ten tests of lost locks failed within four minutes,
most with `ETIMEDOUT` after 8 s. The tester's load had no stall in 30 takeovers in a PID namespace of its own.

**Cause,** from reading the code. `LostLockInspection::FindHolders` reads each descriptor of each process, because any of them may have received the lock's.

**Test.** None: a case with that many descriptors would fail the tests that run beside it.
