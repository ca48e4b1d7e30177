# Bug 312: on a nearly full volume, an overload outlasts its trigger

**Found by** an independent model tester (report `stress`).

**Symptom.** After an 8 s stall, 64 nodes on a 20 GB volume kept writing 540 to 545 MB/s of 590 offered.

**Cause.** Not confirmed. The report infers that the limit on a pool leaves less than one group per open stream.

**Attempt.** A pool limit about three times as high was tried on 16 nodes and 5 GB, with 147 MB/s offered. They wrote
105 MB/s after a stall, against 115 without the change, in one run each. That setup also reached only 121 MB/s without a
stall, so it does not isolate the bug. The change was dropped, and the bug is open.

**Test.** None. The bug shows only as a difference of 8% in a long measurement.
