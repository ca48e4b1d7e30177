# Bug 2704: frequent cuts starve a slower node

**State:** open. No fix has been tried.

**Found by** an independent model tester of 0.4.0.

**Symptom.** Beside ten directory moves between projects a second, a node with 30 ms of latency cannot publish a file.

**Cause,** from reading the code. An attempt commits only in the epoch in which it began, and nothing delays the next cut.

**Proposed fix.** Let a starving node post a claim that cuts honour, and combine the cuts of moves and recounts.

**Test.** `tests/regression/bug_2704_cuts_starve_slow_node.py`, an expected failure.
