# Bug 1233: a stall of reads gave an append the wrong file position

**Found by** an independent model tester, as a regression of the fix of 1133.

**Symptom.** Reads stalled for a lease period while heartbeats succeeded. After `F_SETFL` with `O_APPEND` and a write, the position was 2^56 + 3.

**Cause.** The expiry time of a holder of `kKernelPagesKey` depends on reads of its slot, and every node with a size key had become a holder.
So the watchdog raised its sizes, which is the precondition of bug 969.

**Fix.** Without a page key, the expiry time depends only on heartbeats again. The first page key reads the slot, as it did before 1133.

**What remains.** Bug 969 on a node with mapped files. Bug 1133 if the eviction goes to the slot's backup while the node's reads stall
and its heartbeats still succeed in the slot's sector (by reading).

**Test.** `bug_1233_position_after_read_stall.py`.

**Cost.** One read of the slot for the first mapped page after a heartbeat interval without any.
