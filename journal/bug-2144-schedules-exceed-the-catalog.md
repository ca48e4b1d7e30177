# Bug 2144: schedules that exceed the catalog were accepted

**Found by** an independent model tester, by reading the code.

**Cause.** A snapshot expires only after its successor exists. So once the catalog has 1,024 snapshots or 256 instants, every schedule stops for good, with only a log
message. Nineteen projects with the manual's example reach that. The command checked only its own project.

**Fix.** It checks the sum of all schedules, and the largest count of each kind. Manual and held snapshots can still fill the catalog. Expiring first would avoid
the stop, but would delete snapshots that get no successor.

**Test.** `ProjectAdministrationTest.AllSchedulesTogetherStayWithinTheLimits`.

**Later.** Manual and held snapshots now [leave the schedules' share](bug-2703-catalog-has-no-room-for-quotas.md).
