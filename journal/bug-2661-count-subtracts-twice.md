# Bug 2661: project create lowered the enclosing usage twice

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** `project create` of a directory with 3,000 linked files left the enclosing project at under 1 MB instead of 10.5 MB.

**Cause.** The enclosing project's recount omitted the files, and the new project's count then subtracted them from it again.

**Fix.** A count that takes a file from another project first [requests that project's recount](recount-requests.md). Ordering the two counts would not survive
the failure of a node, nor cover moves.

**Test.** Case 2661.
