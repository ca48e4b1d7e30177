# Bug 713: waits beyond a lease period, and shared claim records

**Found by** the project's own records.

**Symptom.** Slots 120 apart overwrote each other's claims. With heartbeats half a lease period late, a dead node's
`flock` lasted 18 s at a lease period of 10 s.

**Cause.** A slot used the claim record at its index modulo 120. A node counts time against a peer only once its own
heartbeats have proved to be steadily late, because the first late one looks like a stall of the LUN.

**Fix.** Slots from 120 on take the records of slots that are not live, so up to 120 live nodes have one each. The long
wait is open, and no fix was built: counting earlier would take healthy nodes over after a stall.

**Test.** `ClaimRecordTest`, and the expected failure in `bug_713_wait_with_late_heartbeats.py`.

**Cost.** None below slot 120.
