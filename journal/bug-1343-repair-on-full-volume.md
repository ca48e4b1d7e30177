# Bug 1343: `repair` on a nearly full volume made readable files give `EIO`

**Found by** an independent model tester.

**Symptom.** The repair of a directory with a bad state sector failed with `ENOSPC`. About 210 of its 1,500 files then gave `EIO` until a repetition with more space.

**Cause.** The rebuild allocates the successor's trie leaf by leaf, after it has sealed earlier leaves.

**Fix.** Before the first seal, the repair requires twice the trie's blocks to be available. A resumed repair skips that check.

**Limits.** The check reserves nothing, so writers that fill the volume during the rebuild can still interrupt it.

**Test.** `tests/regression/bug_1343_repair_on_full_volume.py`.

**Cost.** One more walk of the trie, and `ENOSPC` for a repair that would only just have fitted.

**Still open.** `bug_1343_volume_fills_during_repair.py` is an expected failure for that limit. Three fixes were considered, and none was built:

- A reservation belongs to one session, and the rebuild spans many calls. It would also have to cover a copy of each leaf, and of each subdirectory, after every cut.
- Building the successor's whole trie first leaves those copies too.
- Moving the entries back after `ENOSPC` races with a second repair, whose exchange assumes that a seal stays.
