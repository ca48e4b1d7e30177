# Bug 2904: a directory that left a removed tree was charged to no project

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** After `remove-tree`, a rename of a subdirectory through a descriptor kept its files, with `used_bytes` 0 and without a check of the quota.

**Cause.** `DirectoryTransfers::AddMove` returned early if either side had no project.

**Fix.** It counts, admits and charges the directory for whichever side has a project, and the commit hook [requests a recount](recount-requests.md).

**Test.** Case 2904.
