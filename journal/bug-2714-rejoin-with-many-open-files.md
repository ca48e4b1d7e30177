# Bug 2714: a node with 15,000 open files hangs after a pause

**State:** open. No fix has been tried.

**Found by** an independent model tester of 0.4.0.

**Symptom.** After its rejoin, the node uses a full core for over a minute, and calls time out.

**Cause,** from reading the code. `EndPinWithoutPages` polls every 2 ms for each pinned file, which also delays the heartbeats.

**Proposed fix.** Wake it by an event, and hold the restoration's permit until the pin has ended.

**Test.** `tests/regression/bug_2714_rejoin_with_many_open_files.py`, an expected failure.
