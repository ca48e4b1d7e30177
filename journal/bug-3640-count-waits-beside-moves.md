# Bug 3640: `quota set` and `project recount` did not return beside directory moves

**Found by** an independent model tester. It came with the [requests for recounts](recount-requests.md): release 0.4.0 passes the case.

**Symptom.** A job renames a directory into the project every 0.3 s. Both commands were still waiting after 70 s.

**Cause.** They waited until no recount was pending, and each move requests one.

**Fix.** The list of projects ends with the epochs of the first project's stored count and of its running one. Each command reads them before its request. `quota set`
then waits for the next stored count, and `project recount` for one that had not started. A node of 0.4.0 sends neither, which leaves the old rule.

**Not changed.** While such moves continue, the project shows `(being counted)`, and is walked again a lease period after each request. That is the
[recorded cost](recount-requests.md#moves-without-a-recount) of exact usage after a move.

**Test.** Case 3640.

**Cost.** One more query per command.
