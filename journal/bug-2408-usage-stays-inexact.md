# Bug 2408: a usage stayed wrong after a move, a removal or a failure

**Found by** an independent model reviewer, in release 0.4.0.

**Symptom.** After a change below a directory that was being moved, or the failure of a node during a move, `remove-tree`, `project create` or `project delete`,
the usage stayed wrong until an operator recounted it.

**Cause.** A move trusted its earlier count, and the other commands requested their recount only after their commit.

**Fix.** [The request precedes the commit](recount-requests.md).

**Test.** `RecountRequestTest.NodeFailsAfterItHasRemovedATree`, `NodeFailsAfterItHasCreatedAProject` and `FileGrowsWhileItsDirectoryMoves`, and the simulator's
usage check.
