# Bug 113: one lost lock discarded the stores of unrelated processes

- **Found by** an independent model tester (report `promises`).
- **Symptom.** If the thread that had taken a lost lock had exited, every writeback on the node failed, and `rename`
  published the files without their stores.
- **Cause.** The node knew only thread ids, and assumed the worst about an exited one. Bug 101 made the loss silent.
- **Fix.** That of [bug 112](bug-112-stores-under-lost-lock.md), which finds the actual holders, at its cost.
- **Test.** `tests/regression/bug_113_unrelated_stores.py`.
