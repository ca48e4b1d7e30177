# Bug 2659: a fast clock made the schedule skip hours

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** The node that ran the schedules was 3 hours ahead. After it had stopped, its successor took no snapshot for 3 hours.

**Cause.** A period counted as done if a snapshot had its name.

**Fix.** It is due again if the schedule's newest snapshot is later than that one and of another period. The new snapshot gets a suffix.
The rule uses only the order of the catalog, because the creation times come from the wrong clock.

**Test.** `tests/regression/bug_2659_schedule_skips_hours.py`.
