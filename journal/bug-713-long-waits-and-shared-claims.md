# Bug 713: waits beyond a lease period, and shared claim records

**Found by** the project's own records.

**Symptom.** Slots 120 apart overwrote each other's claims. With heartbeats half a lease period late, a dead node's
`flock` lasted 18 s at a lease period of 10 s.

**Cause.** A slot used the claim record at its index modulo 120. A node counts time against a peer only once its own
heartbeats have proved to be steadily late, because the first late one looks like a stall of the LUN.

**Fix.** Slots from 120 on take the records of slots that are not live, so up to 120 live nodes have one each.

**No fix for the long wait is possible.** Let a node's CAWs be half a lease period late. A live peer with the same delay is
silent for longer than that, and must not be taken over. So the node cannot send its takeover until more than half a period
has passed, since that CAW might arrive at once. If it is late like the others, it lands after more than a whole period.
The 32 s with a damaged slot were not examined.

**Test.** `ClaimRecordTest`, and the expected failure in `bug_713_wait_with_late_heartbeats.py`.

**Cost.** None below slot 120.
