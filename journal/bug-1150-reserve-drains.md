# Bug 1150: shortening files uses up the reserve of a full volume (open)

**Found by** an independent model tester.

**Symptom.** On a full volume of 100 MB, about the 355th truncation by one byte gives `ENOSPC`, and `flock` then `ENOLCK`.

**Cause** (by reading). The last block is rewritten as an extent of its own. A sixth extent needs a tree node from the reserve, and frees nothing.

**Not fixed, and nothing was built.** A floor in `VolumeReserve::RefillPool` would keep locks working, but it would halve the
reserve for commits of accepted writes, and truncations would fail sooner.

**Test.** `tests/regression/bug_1150_reserve_drains.py`, an expected failure.
