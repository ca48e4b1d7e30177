# Bug 1841: `SEEK_END` returned a size far beyond the file's

**Found by** the new history workload `followed_log`, once, at a load average of 150.

**Symptom.** Just after an outage of the LUN that was longer than the lease period, `lseek(SEEK_END)` on a read-only descriptor returned more than the file's size.
The workload did not record the value then; it does now. Another 50 outages, and 25 on the previous sources, did not repeat it.

**Cause,** by reading, and so not proven to be that of the observation. During a stall, the watchdog raises the kernel's size to 2^56. The node collects such raises when a
request arrives. A raise after that, while the request of `lseek` is still running, stayed unnoticed, and the caller read that size.

**Fix.** Before it answers `lseek`, the node renews the watchdog's deadline, collects the raises, and lowers the size again if there was one.

**Test.** `FollowerTest.SeekLowersASizeThatTheWatchdogRaisesMeanwhile`, and the mutant `seek_lowers_expired_size`.

**Cost.** No command and no system call.
