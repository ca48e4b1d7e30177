# Bug 1422: `repair` underestimated the space of a rebuild

**Found by** an independent model tester, in the fix of bug 1343.

**Symptom.** On an idle, nearly full volume the check passed and the rebuild failed. About 740 of 2,000 files gave `EIO`.

**Cause.** The check required twice the trie's blocks, but a trie of 108 blocks needed about 260.

**Fix.** It requires one block per interior bucket and per leaf with entries.

**Cost.** That is still an estimate, which refuses some repairs that would fit.

**Test.** `tests/regression/bug_1422_repair_underestimates_space.py`.
