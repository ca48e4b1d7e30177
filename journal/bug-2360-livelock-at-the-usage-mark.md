# Bug 2360: concurrent changes aborted each other forever after a recount

**Found by** the simulator: seed 5204905 at commit 3f19220f, without any fault.

**Symptom.** About 170 concurrent `symlink` calls in one directory committed nothing for 5 s, and gave `ETIMEDOUT`.

**Cause.** A node's first change after a join or a recount marks its usage counter, under a mutex that it holds until the attempt ends.
An attempt joins the mutex's queue after it has read its records, so with 50 waiters those were 150 ms old when it sent its intents.
A snapshot made each attempt change two shared records, the leaf and the directory's state. An attempt with one stale record placed its intent on the other,
and the rollback gave that a new image. Each attempt that had read it meanwhile was then stale in that record, and did the same to the first.
So every pass through the queue had one rollback of each record, and no attempt had both current. Claims do not help, since one node is enough.

**Fix.** While the mark is missing, an attempt that has failed twice and has had to wait for the mutex restarts instead of sending its intents.
The next holder has therefore just read its records. Its commit ends the need for the mutex, so the restarts starve nobody.

| option | result |
| --- | --- |
| Restart after every wait | Not built. Independent first attempts would read their records once per holder, and a busy counter could starve a call. |
| Validate the records after the wait | Not built. Stale attempts would change no image, but would still be a whole queue behind a peer's commits. |
| **Restart repeated attempts until the mark has committed** | The seed's attempts to mark fall from 2,360 to 69. In the test's scenario they fall from 7,946, with no successful create, to 323. |

**Replaced.** A node that changed more than five counted projects had the same livelock, since it writes the counters of the others in every transaction.
[The queues per record](bug-1905-own-transactions-abort-each-other.md) end both, and this fix and its mutant were removed.

**Test.** `QuotaTest.ConcurrentCreatesAfterARecountSurviveAnAbortedAttempt`.
The test needs one aborted attempt: without it, the first holder commits.
