# Bug 1761: one sector's HARDWARE ERROR counts as an outage

**Found by** an independent model tester, in the fix of bug 1505, on a modelled array; 2 of 2 runs.

**Symptom.** One sector answers with sense 04/44/00 or 04/00/00. If it holds a free slot, a mount has not finished after 60 s. If it holds file data,
`extract` exits with 8 after 155 s, and names no file. Release 0.3.2 mounts at once, and extracts the other 19 of 20 files. Sense 03/11/00 works.

**Cause.** `IsSectorError` takes these codes for a state of the LUN, so the command is retried and never bisected. That is right for a failing
controller, where 0.3.2 discarded accepted writes.

**Open.** No fix was tried, and no test is committed. The code alone cannot tell the two cases apart. At the deadline, the node could read a sector
outside the range, and report damage if that succeeds and one more retry fails.
