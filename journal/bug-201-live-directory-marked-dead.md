# Bug 201: two renames left a live directory empty on one node

**Found by.** An independent model tester, in the namespace report.

**Symptom.** One node renamed `staging` to `current` while a peer renamed `current` to `archive`. On the first node
`archive` then had no entries, and `tar` archived nothing.

**Cause.** The kernel marks the target that it has looked up as removed. The node compared the expected inode only if
the name still existed.

**Fix.** An absent entry also gives ESTALE, so the kernel looks the target up again. The helper no longer restores a
node id that has been retired because of such a mark.

**Test.** `tests/regression/bug_201_live_directory_marked_dead.py`.

**Cost.** A second path walk in that race.
