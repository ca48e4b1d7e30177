# Bug 222: two callers both won one rename

**Found by.** The manual listed it; an independent model tester reproduced it in the kernel report.

**Symptom.** With the node in a PID namespace of its own, 57 of 400 races with a peer had two winners.

**Cause.** All outside callers have thread id 0, so any other request ended the history that keeps a rename's two
lookups from returning one node id.

**Fix.** `AnonymousLookups` records the name under which such callers got each node id. Under another name they get a
different id, until the helper has passed the lock of the first name's directory, which any running rename holds.

**Test.** `tests/regression/bug_222_untraceable_rename_race.py`. Since 0.4.0, [hidden callers are refused](hidden-callers.md), and `AnonymousLookups` is deleted.

**Cost.** A second path walk for such a caller's first open of a file under a new name.

**Rejected, and left open.** Refusing these callers altogether was not necessary.
