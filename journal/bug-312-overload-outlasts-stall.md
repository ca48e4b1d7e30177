# Bug 312: on a nearly full volume, an overload outlasts its trigger

**Found by** an independent model tester (report `stress`).

**Symptom.** After an 8 s stall, 64 nodes on a 20 GB volume kept writing 540 to 545 MB/s of 590 offered.

**Cause.** In a virtual-time model of that load, with 4,400 CAWs/s, the backlog raises the cost of each scene. Concurrent
scenes share the bandwidth, so each commits and relocks many times, and together they fill the volume. CAWs on pool records rose
from under 20 to 300 a second, and on groups from 70 to 500. Near a full volume, faster heartbeats and open lists added up to 600.

**Attempt.** A pool limit about three times as high was tried on 16 nodes and 5 GB, with 147 MB/s offered. They wrote
105 MB/s after a stall, against 115 without the change, in one run each. That setup also reached only 121 MB/s without a
stall, so it does not isolate the bug. The change was dropped, and the bug is open.

Four more changes were built and run once each in that model. None recovered, so none was kept.

| change | MB/s of 590, from 115 s to 125 s |
| --- | --- |
| none | 379 |
| an active stream keeps its write lock | 412 |
| also, each stream keeps its group, and the pool grows by up to its limit for those groups | 351 |
| the same, by up to twice its limit | 388 |
| lock and group kept, with a doubled pool limit | 351 |

With two writers per node and 4,000 CAWs/s, the model wrote 491 MB/s instead of 318. Such a limit inside the node was not built:
a waiting write holds the kernel's inode lock, which delays peers' requests for that file.

**Test.** The expected failure in `bug_312_cost_of_backlog.py` counts the CAWs of concurrent and of sequential streams.
