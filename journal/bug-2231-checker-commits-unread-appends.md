# Bug 2231: the simulator rejected the loss of an append that no peer had read

**Found by** seed 5002538.

**Symptom.** A node appended to a file of 7,148 bytes and stalled. A peer read the first 4,096 bytes, took it over, and then read 7,148 bytes.
The checker found no order for that.

**Cause.** The checker was wrong. It took every read by a peer for a commit of all writes, as it was before [append locks](shared-files.md). The promise is only that
no peer has read a lost write, and a read within the committed size no longer asks for a commit.

**Fix.** After a peer's read, the last writes stay volatile if each starts at or beyond the file's size before it, and the requested range ends within that size.
Every other write counts as committed, as before, and so do all writes after a peer's other calls.

**Test.** `HistoryCheckerTest.PeerReadCommitsOnlyTheAppendsThatItReaches`, which also rejects the loss once the read includes one byte of the append.
