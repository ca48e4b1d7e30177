# Bug 1232: `scrub` listed lost writes for a live node

**Found by** an independent model tester, as a regression of the fix of 1147.

**Symptom.** `scrub` listed the file of a writer whose slot sector refused CAWs, although its later `fsync` succeeded.

**Cause.** `Scrub::HasFailed` looked for heartbeats only in the slot table.

**Fix.** It also reads the backups of the live slots.

**What remains.** The file is still listed if the LUN accepts no heartbeat for a lease period, as on a full thin pool. The LUN's contents
are then the same as after a crash of all nodes, so a read-only tool cannot distinguish the two. The fix of 1147 stays: omitting a file that
has lost writes is worse than listing one whose unsynced writes cannot reach the LUN yet.

**Test.** `bug_1232_scrub_lists_live_file.py`, whose `full_thin_pool` is an expected failure.

**Cost.** One sector per live node at each of the scrub's reads of the slot table.
