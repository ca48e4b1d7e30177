# Bug 2651: a count kept the volume full

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** `project create` of 2,500 linked files with 4 MB free used up the volume and its reserve. No deletion freed anything afterwards. Seed 2701100009472
failed likewise.

**Cause.** The count's hidden snapshot covers each inode whose project it stores, so each store made a copy, from the reserve. After `ENOSPC` the snapshot
stayed, and retained every deleted file.

**Fix.** Those copies take no reserve. A count that finds the volume full deletes its snapshot, also one that 0.4.0 has left, and the next attempt has fewer
files to store. Storing without a copy was rejected: a second node that walks the same snapshot would then count the file twice.

**Test.** Case 2651, and that seed.
