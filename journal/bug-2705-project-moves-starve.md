# Bug 2705: moves between projects are not served in turn

**State:** open. No fix has been tried.

**Found by** an independent model tester of 0.4.0.

**Symptom.** Of 32 nodes that rename directories between two projects, some time out after 40 s. So did an `mkdir` between those renames, in one of four runs.

**Cause,** from reading the code. Each winner's cut ends the other nodes' attempts, and with them their claims.

**Proposed fix.** That of bug 2710.

**Test.** `tests/regression/bug_2705_project_moves_starve.py`, an expected failure.
