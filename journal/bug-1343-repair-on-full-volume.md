# Bug 1343: `repair` on a nearly full volume made readable files give `EIO`

**Found by** an independent model tester.

**Symptom.** The repair of a directory with a bad state sector failed with `ENOSPC`. About 210 of its 1,500 files then gave `EIO` until a repetition with more space.

**Cause.** The rebuild allocates the successor's trie leaf by leaf, after it has sealed earlier leaves.

**Fix.** Before the first seal, the repair requires twice the trie's blocks to be available. A resumed repair skips that check.

**Limits.** The check reserves nothing, so writers that fill the volume during the rebuild can still interrupt it.

**Test.** `tests/regression/bug_1343_repair_on_full_volume.py`.

**Cost.** One more walk of the trie, and `ENOSPC` for a repair that would only just have fitted.
