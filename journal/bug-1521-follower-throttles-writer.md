# Bug 1521: one idle descriptor on a peer slowed a writer to 1% of its rate

**Found by** an independent model tester, as a user of the system.

**Symptom.** Ingest fell from 700 to 6 MB/s, and a log beside `tail -f` to 49 lines a second.

**Cause.** A readable descriptor holds the size key, so each growing write committed and waited for that peer.

**Fix.** The reader suspends its size key, and reads below an append lock. [shared-files.md](shared-files.md#followers) has the options and figures.

**Tests.** `regression.1521`, `FollowerTest` with its mutants, and `history.faults_on_shared`.

**Cost.** Such writes are no longer durable on return, a reader at the end of a stream waits up to 1 s, and `FIONREAD` [can omit unsynced appends](bug-1901-follower-sizes.md).
