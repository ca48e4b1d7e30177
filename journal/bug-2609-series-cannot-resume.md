# Bug 2609: an interrupted receive of a series could not be repeated

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** After a kill between a backup's snapshot and the deletion of its marker, each repetition reported an unfinished
receive of another backup.

**Cause.** That backup counted as received, so its marker counted as foreign.

**Fix.** A backup is received only once its marker is gone. Until then it is resumed, which also completes the check of its
snapshot.

**Test.** `tests/regression/bug_2609_receive_of_series_cannot_resume.py`.
